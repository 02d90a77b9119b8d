package register

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

func (f *fixture) setCutOff(isCutOff bool, indexes ...int) {
	for _, index := range indexes {
		f.nodes[index].isCutOff.Store(isCutOff)
	}
}

// forceRemoval installs a catalog in which lostIndexes are lost on the nodes of reachedIndexes.
func (f *fixture) forceRemoval(lostIndexes, reachedIndexes []int) {
	_, forced := f.signEdit(func(catalog *chain.Catalog) {
		for _, index := range lostIndexes {
			catalog.Aggregators[index].Lost, catalog.Aggregators[index].Leaving = true, true
		}
	})
	for _, index := range reachedIndexes {
		_, err := f.getRegister(index).Recover(f.Context(), forced.BuildUpdate(nil))
		requireNoError(f, err)
	}
	time.Sleep(3 * time.Second)
}

// runAfterSecondPartition excludes a0 and a1 of six members. Then a2 stops, and only they and a5 are connected.
func runAfterSecondPartition(t *testing.T, test func(*fixture)) {
	runSizedFixture(t, 6, func(f *fixture) {
		f.setCutOff(true, 0, 1)
		time.Sleep(5 * time.Second)
		f.nodes[2].stop()
		f.setCutOff(true, 3, 4)
		f.setCutOff(false, 0, 1)
		time.Sleep(3 * time.Second)
		test(f)
	})
}

// a3 and a4 are half of the in-sync members, so a5 could recover from them on a disk from before the edit.
func TestForcedRemovalLetsNoQuorumMissHalfOfTheInSyncMembers(t *testing.T) {
	runAfterSecondPartition(t, func(f *fixture) {
		f.forceRemoval([]int{2}, []int{0, 1, 5})
		base, child := f.signEdit(renameStore("without a3 and a4"))
		f.requireRefusal(f.commitSnapshot(5, base, child), refusal.Unavailable)
		f.setCutOff(false, 3)
		time.Sleep(5 * time.Second)
		f.commitEdit(renameStore("with a3"))
	})
}

func TestFurtherForcedRemovalEndsTheWaitForInSyncMembers(t *testing.T) {
	runAfterSecondPartition(t, func(f *fixture) {
		f.forceRemoval([]int{2}, []int{0, 1, 5})
		f.forceRemoval([]int{3}, []int{0, 1, 5})
		f.commitEdit(renameStore("without a4"))
	})
}

func TestForcedRemovalOfHalfOfTheInSyncMembersEndsTheExclusions(t *testing.T) {
	runAfterSecondPartition(t, func(f *fixture) {
		f.forceRemoval([]int{2, 3}, []int{0, 1, 5})
		f.commitEdit(renameStore("without a4"))
	})
}
