package signed

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestOnlyALaterPlacementOfItsSourceSupersedesACopy(t *testing.T) {
	first := signFile(nil, exampleFile)
	merge := requireValue(MergeSnapshots(first))
	moveShardTo("x")(merge.Catalog)
	merge.PlacementSource = first.HeadHash()
	copied := transferUpdate(nil, requireValue(merge.Recover(rootKey)).BuildUpdate(nil))
	rerun, _ := recoverSnapshots(copied)
	moved := signFile(first, exampleFile, moveShardTo("x"))
	movedAfterCopy := signFile(copied, exampleFile, moveShardTo("y"))
	later := chain.Placement{Number: copied.GetPlacement().Number + 5}
	for name, c := range map[string]struct {
		next, held *Snapshot
		running    chain.Placement
		isExpected bool
	}{
		"a later placement":     {copied, first, later, true},
		"a second recovery":     {rerun, first, later, true},
		"the same number":       {copied, first, copied.GetPlacement(), false},
		"another head":          {copied, moved, later, false},
		"an unsigned catalog":   {moved, nil, later, false},
		"a signed move":         {moved, first, later, false},
		"a move after the copy": {movedAfterCopy, first, later, false},
	} {
		expectEqual(t, name, c.next.HasSupersededPlacement(c.held, c.running), c.isExpected)
		expectEqual(t, name+" in a merge",
			requireValue(MergeSnapshots(c.next)).HasSupersededPlacement(c.held, c.running), c.isExpected)
	}
}
