package operator

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestPurgedMistypedIDLeavesNoTrace(t *testing.T) {
	p := startProcesses(t)
	day, stores := p.sellOnPastDay(), p.Chain.Stores
	p.Chain.Stores = slices.Clone(stores)
	p.Chain.Stores[1].ID = "SI"
	p.runClusterCommand("apply", "--chain", p.writeChainFile(), "--confirm-removal")
	p.waitForStatus(day, client.StatusPartial)
	p.Chain.Stores = stores
	p.runClusterCommand("apply", "--chain", p.writeChainFile(), "--confirm-removal")
	p.waitForStatus(day, client.StatusPartial)
	p.runClusterCommand("purge-store", "SI")
	p.waitForStatus(day, client.StatusComplete)
}
