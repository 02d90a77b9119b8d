package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// After the backup, the writing gateway adopted reports that no restored replica remembers.
func TestReportAfterARestoreIsNotTakenForAdopted(t *testing.T) {
	f := newRepairFixture(t, 1)
	s := f.node.stores[0]
	f.node.updateLocalEntry(s, func(e *entry) { e.promise.Epoch = crdt.RestoreMargin })
	f.reportFencedDays(4, 5)
	adopted := &wire.Conflict{Number: 2 * generationStep, First: 1, Last: 2}
	if f.node.getUnadoptedConflict(s, &wire.Summary{AdoptedConflict: adopted}) == nil {
		t.Errorf("the report %v counts as adopted by %v", f.node.state.conflicts[0], adopted)
	}
}
