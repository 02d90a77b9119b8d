package register

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/knownbug"
)

// commitReplicas starts a move of shard 0 to ids, and skips numberCount placement numbers.
func (f *fixture) commitReplicas(numberCount uint64, ids ...string) {
	base := f.getRegister(0).GetStatus().Value
	placement := base.Catalog.Placement.Clone()
	placement.Number, placement.Shards[0].Next = placement.Number+numberCount, ids
	requireNoError(f, f.getRegister(0).CommitPlacement(f.Context(), base, placement))
	time.Sleep(3 * time.Second)
}

// Node 2 starts last, with the only record of a move from before the restore.
func TestLatePlacementYieldsOnlyToOneInUse(t *testing.T) {
	const minEpoch = 3000
	lateIDs, ownIDs := []string{"a1", "a2"}, []string{"a0", "a1"}
	for index, c := range []struct {
		isRestored, hasOwnMove bool // Of node 2, and of the others.
		stateEpoch             uint64
		expectedIDs            []string
	}{
		{stateEpoch: minEpoch - 1, expectedIDs: lateIDs},
		{stateEpoch: minEpoch - 1, isRestored: true, expectedIDs: lateIDs},
		{stateEpoch: minEpoch + 1},
		{stateEpoch: minEpoch + 1, isRestored: true},
		{stateEpoch: minEpoch + 1, hasOwnMove: true, expectedIDs: ownIDs},
		{stateEpoch: minEpoch + 1, isRestored: true, hasOwnMove: true, expectedIDs: ownIDs},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				_, header := f.signEdit(func(catalog *chain.Catalog) { catalog.MinEpoch = minEpoch })
				f.commitReplicas(10, lateIDs...)
				latePath := f.nodes[2].bundlePath
				f.loseAllDisks()
				requireNoError(f, f.getRegister(0).Offer(f.Context(), header))
				if c.hasOwnMove {
					f.commitReplicas(1, ownIDs...)
				}
				f.nodes[0].stateEpoch.Store(c.stateEpoch)
				f.nodes[2].stop()
				f.nodes[2].bundlePath, f.nodes[2].dataDirectory = latePath, f.TempDir()
				if c.isRestored {
					requireNoError(f, catalogfile.SaveSnapshot(f.nodes[2].dataDirectory, header))
				}
				f.restartNode(2)
				time.Sleep(10 * time.Second)
				version := f.getRegister(0).GetStatus().version
				f.requireEverywhere(fmt.Sprint("a move to ", c.expectedIDs), func(s *Status) bool {
					return s.version == version && slices.Equal(s.Catalog.Placement.Shards[0].Next, c.expectedIDs)
				})
				f.commitEdit(addStore)
			})
		})
	}
}

// runLateMoves restores a cluster in which only shard 0 gets a state. Node 2 starts last, with the only
// record of a move of each of movedShards. The move of shard 1 must remain.
func runLateMoves(t *testing.T, movedShards ...chain.ShardCode) {
	const minEpoch = 3000
	lateIDs := []string{"a1", "a2"}
	runFixture(t, func(f *fixture) {
		_, header := f.signEdit(func(catalog *chain.Catalog) { catalog.MinEpoch = minEpoch })
		base := f.getRegister(0).GetStatus().Value
		placement := base.Catalog.Placement.Clone()
		placement.Number += 10
		for _, code := range movedShards {
			placement.Shards[code].Next = lateIDs
		}
		requireNoError(f, f.getRegister(0).CommitPlacement(f.Context(), base, placement))
		time.Sleep(3 * time.Second)
		latePath := f.nodes[2].bundlePath
		f.loseAllDisks()
		requireNoError(f, f.getRegister(0).Offer(f.Context(), header))
		f.nodes[0].stateEpoch.Store(minEpoch + 1)
		f.nodes[2].stop()
		f.nodes[2].bundlePath, f.nodes[2].dataDirectory = latePath, f.TempDir()
		f.restartNode(2)
		time.Sleep(10 * time.Second)
		if shards := f.getRegister(0).GetStatus().Catalog.Placement.Shards; shards[0].Next != nil {
			f.Fatalf("shard 0 is in use, and has moved: %+v", shards[:2])
		} else if !slices.Equal(shards[1].Next, lateIDs) {
			f.Fatalf("the move of shard 1 is lost: %+v", shards[:2])
		}
	})
}

func TestStateOfAnotherShardKeepsALateMove(t *testing.T) { runLateMoves(t, 1) }

// See journal/bugs/shard-in-use-discards-other-late-repairs.md.
func TestShardInUseDiscardsOnlyItsOwnLateMove(t *testing.T) {
	if knownbug.ExpectFailure(t, "the move of shard 1 is lost") {
		return
	}
	runLateMoves(t, 0, 1)
}
