package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// confirmInRelay adds transactions to o, as the relay of origin confirmed them at sinceStart.
func (s *laneStore) confirmInRelay(
	o, origin *testOutbox, sinceStart time.Duration, transactions ...simulate.Transaction,
) {
	o.confirmations = append(o.confirmations, make([]lane.Confirmation, len(o.lines)-len(o.confirmations))...)
	confirmation := lane.Confirmation{
		Time: testStart.Add(sinceStart).Unix(), WindowDays: s.catalog.CorrectionWindowDays, Origin: origin.laneID,
	}
	o.lines = append(o.lines, transactions...)
	o.confirmations = append(o.confirmations, slices.Repeat([]lane.Confirmation{confirmation}, len(transactions))...)
}

// newShutLaneStore is newSyncedLaneStore with a closure from day 2 on, since a relay's claim explains no silence.
func newShutLaneStore(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(2), Last: getTestDay(99)}}
	})
	return s
}

func TestLaterDeliveryCountsNoRejectedAndCorrectedSale(t *testing.T) {
	const saleTime = oneDay + 10*time.Hour + 30*time.Minute
	for _, correctedPrefix := range []string{"misdated", "corrected"} {
		misdated, corrected := newSales("misdated", 15, saleTime+2*oneDay), newSales(correctedPrefix, 15, saleTime)
		for name, deliverAgain := range map[string]func(*laneStore){
			"loss": func(s *laneStore) { s.recoverAt(4*oneDay + 9*time.Hour) },
			"replay before the adoption": func(s *laneStore) {
				s.replaceDisk(nil)
				s.sendHeartbeats()
			},
			"restart of the outbox": func(s *laneStore) { s.a.id = "a2" },
			"copy of the peer": func(s *laneStore) {
				s.confirmInRelay(s.b, s.a, saleTime, slices.Concat(misdated, corrected)...)
			},
		} {
			t.Run(name+" with "+correctedPrefix+" ids", func(t *testing.T) {
				s := newShutLaneStore(t)
				s.confirmInRelay(s.a, s.a, saleTime, slices.Concat(misdated, corrected)...)
				s.sendHeartbeats()
				for _, sale := range misdated {
					s.resolveRejections(sale.ID)
				}
				s.reportUntil(4*oneDay+7*time.Hour, s.a, s.b)
				s.syncAsNewProcess()
				deliverAgain(s)
				s.syncAsNewProcess()
				s.reportUntil(6*oneDay, s.a, s.b)
				s.closeWithRecordedCounts(0, 5)
				s.settle()
				s.syncAsNewProcess()
				if cents := s.sumCentral(cell.ViewPartition).SalesCents; cents != 9500 {
					t.Errorf("the sales are %d cents, expected 9500", cents)
				}
				s.requireGaps("")
				s.requireUnverifiedDays("")
			})
		}
	}
}

func TestRejectionIsAGapOfTheDayOfItsConfirmation(t *testing.T) {
	const saleTime = oneDay + 20*time.Hour
	for name, isReplay := range map[string]bool{"backlog": false, "replay": true} {
		t.Run(name, func(t *testing.T) {
			s := newShutLaneStore(t)
			s.confirmInRelay(s.a, s.a, saleTime, newSale("reset-clock", -400*oneDay, 100))
			if isReplay {
				s.replaceDisk(nil)
			}
			s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
			s.requireGaps("rejected_transactions -400..-400, rejected_transactions 1..1")
		})
	}
}

func TestPeersCopiesOfDeletedDaysAreDuplicates(t *testing.T) {
	const saleTime = oneDay + 10*time.Hour + 30*time.Minute
	s, sales := newShutLaneStore(t), newSales("copied", 20, saleTime)
	s.confirmInRelay(s.a, s.a, saleTime, sales...)
	for _, day := range []time.Duration{2, 40, 41} {
		s.reportUntil(day*oneDay+9*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
	}
	for _, o := range []*testOutbox{s.b, s.a} {
		s.confirmInRelay(o, s.a, saleTime, sales...)
		if report := s.sendThrough(o); report.Duplicates != 20 || len(s.engine.state.Deleted) == 0 {
			t.Errorf("the copies give %+v with %d deleted days, expected 20 duplicates", report, len(s.engine.state.Deleted))
		}
	}
	s.requireGaps("")
}
