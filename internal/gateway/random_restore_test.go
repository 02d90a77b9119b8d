package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// randomStore is a testStore with random traffic and disk faults.
type randomStore struct {
	*testStore
	random  *rand.Rand
	journal []simulate.Transaction
	backup  map[string][]byte
	// isReferenced has the ids that a return or a void names.
	isReferenced map[string]bool
}

func newRandomStore(t *testing.T, seed uint64) *randomStore {
	random := rand.New(rand.NewPCG(seed, 9))
	return &randomStore{testStore: newTestStore(t), random: random, isReferenced: map[string]bool{}}
}

func (s *randomStore) getElapsed() time.Duration { return s.clock.now.Sub(testStart) }

// pickTime returns the current time or, once in 12 calls, one of the last three days.
func (s *randomStore) pickTime() time.Duration {
	if s.random.IntN(12) > 0 {
		return s.getElapsed()
	}
	return max(0, s.getElapsed()-time.Duration(s.random.IntN(72*60))*time.Minute)
}

// addSale returns a sale of one unit to a new shopper.
func (s *randomStore) addSale() *simulate.Transaction {
	sale := newPricedSales(fmt.Sprint("sale", len(s.journal)), 1, s.pickTime(), 100+s.random.Int64N(5000))[0]
	sale.Shopper, sale.Lines[0].Category = sale.ID, getCategory(s.random.IntN(3))
	s.journal = append(s.journal, sale)
	return &s.journal[len(s.journal)-1]
}

// addTransaction adds a sale, perhaps with a coupon, a return or a void. A void has the day of its original, so that
// each day's net amounts do not depend on whether it cancels or refunds.
func (s *randomStore) addTransaction() {
	kind, id := s.random.IntN(10), fmt.Sprint("other", len(s.journal))
	var original simulate.Transaction
	if len(s.journal) > 0 {
		original = s.journal[len(s.journal)-1-s.random.IntN(min(len(s.journal), []int{3, 300}[s.random.IntN(2)]))]
	}
	switch sinceStart := original.Time.Sub(testStart); {
	case kind < 8 || len(original.Lines) == 0 || s.isReferenced[original.ID]:
		if sale := s.addSale(); kind < 2 {
			sale.Lines = append(sale.Lines, simulate.Line{Category: getCategory(3), Units: 1, AmountCents: -90})
		}
		return
	case kind == 8 && original.Type == "sale":
		s.journal = append(s.journal, newReturn(id, original.ID, max(sinceStart, s.pickTime()), 1+s.random.Int64N(9)))
	default:
		dayEnd := sinceStart.Truncate(oneDay) + oneDay - time.Second
		s.journal = append(s.journal, newVoid(id, original.ID, max(sinceStart, min(s.pickTime(), dayEnd))))
	}
	s.isReferenced[original.ID] = true
}

// tradeHours advances the clock by one to four hours, and sends up to maxCount transactions from add.
func (s *randomStore) tradeHours(maxCount int, add func()) {
	s.advanceTo(s.getElapsed() + time.Duration(60+s.random.IntN(180))*time.Minute)
	sentCount := len(s.journal)
	for range 1 + s.random.IntN(maxCount) {
		add()
	}
	s.sendForCodes(false, s.journal[sentCount:]...)
}

// failDisk restarts the gateway after one fault, or none. The caller first syncs an hourly version, since nothing else
// shows what a lost disk had.
func (s *randomStore) failDisk(downtime time.Duration) {
	files := s.disk.CopyFiles()
	switch name, usedBytes := s.findLastSegment(); s.random.IntN(5) {
	case 0:
		files = nil
	case 1:
		files = maps.Clone(s.backup)
	case 2:
		files[checkpointName][20] ^= 1
		delete(files, releasedCopyName)
	case 3:
		files[name] = files[name][:s.random.IntN(usedBytes+1)]
	}
	s.config.ManualTime = s.clock.now.Add(downtime)
	s.restart(files)
}

// TestEachCentralIncrementHasTenShoppersDespiteRestores relies on one unit per shopper. The store is never settled, and
// never runs for 24 hours without a sale, so no release may be forced.
func TestEachCentralIncrementHasTenShoppersDespiteRestores(t *testing.T) {
	for seed := range uint64(*restoreSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newRandomStore(t, seed)
			shopperCounts := map[cell.Key]int64{}
			requireIncrements := func() {
				s.syncCentral()
				cells := slices.DeleteFunc(s.central.ListCells(), func(c cell.Cell) bool { return c.View != cell.ViewPartition })
				for _, c := range cells {
					if increment := c.Values[cell.Units] - shopperCounts[c.Key]; increment != 0 && increment < 10 {
						t.Fatalf("cell %+v changed by the sales of %d shoppers", c.Key, increment)
					}
					shopperCounts[c.Key] = c.Values[cell.Units]
				}
				if len(cells) < len(shopperCounts) {
					t.Fatal("a cell was retracted")
				}
			}
			for range 80 {
				s.tradeHours([]int{3, 25}[seed%2], func() { s.addSale() })
				requireIncrements()
				switch s.random.IntN(12) {
				case 0:
					s.backup = s.disk.CopyFiles()
				case 1, 2:
					s.advanceTo(s.getElapsed() + 70*time.Minute)
					requireIncrements()
					s.failDisk(time.Duration(s.random.IntN(2)) * 50 * time.Hour)
					s.sendForCodes(true, s.journal[:s.random.IntN(2)*len(s.journal)]...)
					requireIncrements()
				}
			}
			if len(shopperCounts) == 0 {
				t.Error("no cell was released")
			}
		})
	}
}
