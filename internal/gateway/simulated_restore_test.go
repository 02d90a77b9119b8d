package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/simulate"
)

type voidlessFeed struct{ *simulate.Feed }

func (f voidlessFeed) ReadUntil(end time.Time) []simulate.Transaction {
	return slices.DeleteFunc(f.Feed.ReadUntil(end), func(t simulate.Transaction) bool { return t.Type == client.TypeVoid })
}

// TestRandomRestores loses the disk at a random time, restores nothing or an older copy, keeps trading, perhaps offline
// and past the central version, and replays the journal in parts. It sends no control totals.
func TestRandomRestores(t *testing.T) {
	for seed := range uint64(*restoreSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 7)), newTestStore(t)
			feed := s.newFeed(seed, []int{25, 150, 600}[seed%3])
			var journal []simulate.Transaction
			trade := func() {
				end := s.clock.now.Sub(testStart) + time.Duration(random.IntN(50*60))*time.Minute
				// Whether a void cancels or refunds depends on when its sale was released, which a restore changes.
				journal = append(journal, s.runFeed(voidlessFeed{feed}, 2*time.Hour, end)...)
				if random.IntN(3) == 0 {
					s.settle()
				}
			}
			for range 2 {
				trade()
				var backup map[string][]byte
				s.syncCentral()
				if random.IntN(2) == 0 {
					backup = s.disk.CopyFiles()
				}
				trade()
				s.syncCentral()
				if random.IntN(2) == 0 {
					trade()
				}
				s.replaceDisk(backup)
				if random.IntN(2) == 0 {
					trade()
				}
				s.requireBetween(journal)
				s.send(journal[:random.IntN(len(journal)+1)]...)
				s.requireBetween(journal)
				s.restart(s.disk.CopyAfterPowerLoss(random))
				s.send(journal...)
				s.settle()
				if s.getRecorded().Footfall >= 30 {
					s.requireExact(journal)
				}
			}
		})
	}
}
