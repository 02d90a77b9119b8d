package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const firstLaneSaleID = "a9h0m0s-0"

// newStoreWithMissingLane has a correction window of 4 days. Lane b reports until day 3, and lane a until day 7.
func newStoreWithMissingLane(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.setCorrectionWindow(4)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.tradeInBothLanes(3*oneDay + 8*time.Hour)
	s.tradeInLaneA(3, 7)
	return s
}

func (s *laneStore) tradeInLaneA(firstDay, lastDay time.Duration) {
	s.t.Helper()
	for day := firstDay; day <= lastDay; day++ {
		s.a.lines = append(s.a.lines, newSales(fmt.Sprint("only-a-", int(day)), 20, day*oneDay+12*time.Hour)...)
		s.reportUntil(day*oneDay+14*time.Hour, s.a)
		s.syncAsNewProcess()
	}
}

func TestRefundOfAMissingLaneRevisesItsSale(t *testing.T) {
	const refundTime = 3*oneDay + 10*time.Hour
	for name, refund := range map[string]simulate.Transaction{
		"void":            newVoid("refund", firstLaneSaleID, refundTime),
		"void with lines": newVoidWithLines("refund", firstLaneSaleID, refundTime, 100),
		"return":          newReturn("refund", firstLaneSaleID, refundTime, 100),
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoreWithMissingLane(t)
			s.confirmInRelay(s.b, s.b, refundTime, refund)
			s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
			s.settle()
			s.syncAsNewProcess()
			if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 100 || s.isFlagged(0) {
				t.Errorf("day 0 has refunds of %d cents and isFlagged=%t, expected 100 and no flag", cents, s.isFlagged(0))
			}
			s.reportUntil(8*oneDay+10*time.Hour, s.a, s.b)
			s.requireDeleted(firstLaneSaleID)
		})
	}
}

func TestRetentionWaitsOnlyWhileAMissingLaneIsAwaited(t *testing.T) {
	for name, endWait := range map[string]func(*laneStore){
		"clearing": func(s *laneStore) {
			_, err := s.ClearGaps(getTestDay(3), getTestDay(6))
			s.requireNoError(err)
		},
		"control totals": func(s *laneStore) { s.closeWithRecordedCounts(3, 6) },
		"end of the lane": func(s *laneStore) {
			s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(7))})
		},
		"deletion": func(s *laneStore) { s.setLanes(chain.Lane{ID: "a"}) },
		"replaced outbox": func(s *laneStore) {
			s.sendThrough(&testOutbox{laneID: "b", id: "b2", since: 7 * oneDay})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoreWithMissingLane(t)
			endWait(s)
			s.tradeInLaneA(8, 15) // A loss postpones the deletion by one correction window.
			s.requireDeleted(firstLaneSaleID)
		})
	}
}
