package operator

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

func TestInterruptedAddressChangeResumesAtTheOldAddress(t *testing.T) {
	m := newMockCluster(t, 1)
	node := m.nodes["agg-0"]
	m.onRequest = func(string) { // The node fails once the command has saved the revision.
		saved, err := catalogfile.Read(filepath.Join(m.outputDirectory, catalogfile.FileName))
		node.isDown = err != nil || saved.Revision > 1
	}
	address, reservation, err := localcluster.ReserveAddress()
	requireNoError(t, err)
	defer reservation.Close()
	m.file.Aggregators[0].HTTPAddress = address
	expectError(t, m.applyFile(), "rerun the command")
	m.onRequest, node.isDown = nil, false
	requireNoError(t, m.applyFile())
	if actual := node.catalog.Aggregators[0].HTTPAddress; actual != address {
		t.Errorf("the node's catalog has the address %s, expected %s", actual, address)
	}
}
