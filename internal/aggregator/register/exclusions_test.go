package register

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

func TestFirstRecordOfAnEditKeepsTheExclusions(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nodes[2].stop()
		time.Sleep(4 * time.Second)
		f.commitEdit(renameStore("renamed"))
		// A crash can leave a member with the value alone, without any later record.
		if actual := f.getRegister(1).GetStatus().ListExcluded(); !slices.Equal(actual, []string{"a2"}) {
			t.Fatalf("the value excludes %v, expected a2", actual)
		}
		f.restartNode(0)
		f.restartNode(1)
		time.Sleep(time.Second)
		f.commitEdit(renameStore("renamed again"))
	})
}

// a1 could otherwise return on an earlier disk, and recover from a2 without the edit.
func TestForcedEditLetsNoExcludedMemberCommitWithoutAnInSyncOne(t *testing.T) {
	for name, isLost := range map[string]bool{"address": false, "loss": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.nodes[0].isCutOff.Store(true)
				time.Sleep(4 * time.Second)
				f.nodes[2].stop()
				f.nodes[0].isCutOff.Store(false)
				time.Sleep(3 * time.Second)
				_, forced := f.signEdit(func(catalog *chain.Catalog) {
					catalog.Aggregators[2].SyncAddress = "moved.test:1"
					catalog.Aggregators[2].Lost, catalog.Aggregators[2].Leaving = isLost, isLost
				})
				for index := range 2 {
					_, err := f.getRegister(index).Recover(f.Context(), forced.BuildUpdate(nil))
					requireNoError(f, err)
				}
				time.Sleep(3 * time.Second)
				if !isLost {
					base, child := f.signEdit(renameStore("without a2"))
					f.requireRefusal(f.commitSnapshot(1, base, child), refusal.Unavailable)
					f.restartNode(2)
					time.Sleep(5 * time.Second)
				}
				f.commitEdit(renameStore("renamed"))
			})
		})
	}
}
