package gateway

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

var bookingSeedCount = flag.Int("booking-seed-count", 12, "the number of histories with refunded voids")

// restartFromVersion8 upgrades the gateway from a checkpoint without verdicts.
func (s *laneStore) restartFromVersion8() {
	_, err := s.updateState(func(e *engine) error {
		e.state.Version, e.state.Lanes.Verdicts.ResolvedLines, e.needsCheckpoint = 8, nil, true
		return nil
	})
	s.requireNoError(err)
	s.restart(s.disk.CopyFiles())
	s.syncAsNewProcess()
}

// Few prices make sums of different voids equal, so no search could find the bookings.
func TestRandomTakeoversKeepTheBookingOfEachVoid(t *testing.T) {
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		pickCents := func() int64 { return 100 + 50*random.Int64N(1+int64(seed%8)*30) }
		pickOutbox := func() *testOutbox { return []*testOutbox{s.a, s.b}[random.IntN(2)] }
		addLines := func(o *testOutbox, lines ...simulate.Transaction) { o.lines = append(o.lines, lines...) }
		var delayedVoids []simulate.Transaction
		for index := range random.IntN(120) {
			id := fmt.Sprint("voided-", index)
			addLines(pickOutbox(), newSale(id, voidedSaleTime, pickCents()))
			if void := newVoid("void-"+id, id, voidedSaleTime); random.IntN(3) == 0 {
				delayedVoids = append(delayedVoids, void)
			} else {
				addLines(pickOutbox(), void)
			}
		}
		s.tradeInBothLanes(voidedSaleTime)
		s.tradeInBothLanes(oneDay + 13*time.Hour)
		s.sendThrough(pickOutbox(), delayedVoids...)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.settle()
		s.syncAsNewProcess()
		expected := s.sumCentral(cell.ViewPartition)
		for day := range time.Duration(2) {
			late := newPricedSales(fmt.Sprint("late", day), random.IntN(30), voidedSaleTime, pickCents())
			for index := range random.IntN(30) {
				late = append(late, newReturn(fmt.Sprint("return", day, index), "", voidedSaleTime, pickCents()))
			}
			addLines(pickOutbox(), late...)
			expected.Add(sumTransactions(late))
			s.takeOverAt((2+day)*oneDay + 12*time.Hour)
			s.reportUntil((3+day)*oneDay+9*time.Hour, s.a, s.b)
			s.settle()
			s.syncAsNewProcess()
			if actual := s.sumCentral(cell.ViewPartition); actual != expected || s.isFlagged(1) {
				t.Fatalf("seed %d: the totals are %+v and isFlagged(1)=%t, expected %+v", seed, actual, s.isFlagged(1), expected)
			}
		}
	}
}
