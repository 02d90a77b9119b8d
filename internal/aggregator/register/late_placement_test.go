package register

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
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
func TestShardInUseDiscardsOnlyItsOwnLateMove(t *testing.T) { runLateMoves(t, 0, 1) }

var lateSeedCount = flag.Uint64("late-seed-count", 8, "number of seeds of TestEachShardKeepsItsLatestReplicasInUse")

// commitMoves starts a move to ids of each shard with a bit in shardMask, and skips numberCount placement numbers.
func (f *fixture) commitMoves(numberCount, shardMask uint64, ids []string) {
	base := f.getRegister(0).GetStatus().Value
	placement := base.Catalog.Placement.Clone()
	placement.Number += numberCount
	for code := range placement.Shards {
		if shardMask>>code&1 != 0 {
			placement.Shards[code].Next = ids
		}
	}
	requireNoError(f, f.getRegister(0).CommitPlacement(f.Context(), base, placement))
	time.Sleep(3 * time.Second)
}

// Node 4 starts last, with the only record of some moves from before the restore. Node 3 has missed the restored
// cluster's own moves, and returns before or after that. Each of nodes 0 to 3 has states of other shards.
func TestEachShardKeepsItsLatestReplicasInUse(t *testing.T) {
	const minEpoch, shardCount = 3000, 5
	lateIDs, ownIDs := []string{"a1", "a4"}, []string{"a0", "a4"}
	for seed := range *lateSeedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		drawShards := func() uint64 { return random.Uint64N(1 << shardCount) }
		lateMask, ownMask, heldMask := drawShards(), drawShards(), uint64(0)
		runSizedFixture(t, 5, func(f *fixture) {
			_, header := f.signEdit(func(catalog *chain.Catalog) { catalog.MinEpoch = minEpoch })
			f.commitMoves(10, lateMask, lateIDs)
			latePath := f.nodes[4].bundlePath
			f.loseAllDisks()
			requireNoError(f, f.getRegister(0).Offer(f.Context(), header))
			time.Sleep(3 * time.Second)
			f.nodes[3].isCutOff.Store(true)
			f.commitMoves(1, ownMask, ownIDs)
			f.nodes[4].stop()
			for index := range 4 {
				mask := drawShards()
				if index == 3 {
					mask &= heldMask
				} else {
					mask &= drawShards()
				}
				heldMask |= mask
				f.nodes[index].stateShards.Store(mask)
				f.nodes[index].stateEpoch.Store(minEpoch + 1)
			}
			f.nodes[4].bundlePath, f.nodes[4].dataDirectory = latePath, f.TempDir()
			f.restartNode(4)
			time.Sleep(time.Duration(random.IntN(2)) * 10 * time.Second)
			f.nodes[3].isCutOff.Store(false)
			time.Sleep(15 * time.Second)
			status := f.getRegister(0).GetStatus()
			f.requireEverywhere("one version", func(s *Status) bool { return s.version == status.version })
			for code, shard := range status.Catalog.Placement.Shards[:shardCount] {
				var expectedIDs []string
				switch isHeld := heldMask>>code&1 != 0; {
				case isHeld && ownMask>>code&1 != 0:
					expectedIDs = ownIDs
				case !isHeld && lateMask>>code&1 != 0:
					expectedIDs = lateIDs
				case !isHeld:
					continue
				}
				if !slices.Equal(shard.Next, expectedIDs) {
					f.Errorf("seed %d: shard %d moves to %v, expected %v", seed, code, shard.Next, expectedIDs)
				}
			}
		})
	}
}
