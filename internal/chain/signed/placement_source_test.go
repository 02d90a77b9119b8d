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

func TestRecoverMergesNoCopyWithItsSignedSuccessor(t *testing.T) {
	first := signFile(nil, exampleFile)
	signCopy := func(source *Snapshot) *Snapshot {
		merge := requireValue(MergeSnapshots(source))
		moveShardTo("x")(merge.Catalog)
		merge.PlacementSource = source.HeadHash()
		return requireValue(merge.Recover(rootKey))
	}
	copied, later := signCopy(first), signFile(first, exampleFile, moveShardTo("x"), moveShardTo("y"))
	expectEqual(t, "the shard of a later fork", formatMergedShard(copied, later), "{[y] [] false}")
	expectEqual(t, "the shard of a later base", formatMergedShard(later, copied), "{[y] [] false}")
	unrelated := signCopy(signFile(first, exampleFile, revokeSerial("a1")))
	expectEqual(t, "the shard of a copy from another head", formatMergedShard(unrelated, later), "{[x] [y] true}")
}
