package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// Lane a returns to a backup together with the gateway, and claims the hours that it has lost.
func TestOtherSalesDoNotStandForAckedOnesThatAnOutboxLost(t *testing.T) {
	for _, name := range []string{"later sales", "cancelled sales"} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
			if name == "cancelled sales" {
				for _, sale := range newSales("cancelled", 25, 2*oneDay+7*time.Hour) {
					s.b.lines = append(s.b.lines, sale, newVoid("void-"+sale.ID, sale.ID, 2*oneDay+7*time.Hour))
				}
			}
			backup := slices.Clone(s.a.lines)
			s.tradeInBothLanes(2*oneDay + 8*time.Hour)
			s.settle()
			s.syncAsNewProcess()
			s.a.lines = backup
			s.replaceDisk(nil)
			s.syncAsNewProcess()
			if name == "later sales" {
				s.tradeInBothLanes(2*oneDay + 13*time.Hour)
			}
			s.tradeInBothLanes(3*oneDay + 9*time.Hour)
			s.settle()
			s.syncAsNewProcess()
			if !s.isFlagged(2) {
				t.Errorf("day 2 has no flag, and %v", s.sumCentralDay(2))
			}
			expectedCents := sumTransactions(slices.Concat(s.a.lines, s.b.lines)).SalesCents + 2000
			if cents := s.sumCentral(cell.ViewPartition).SalesCents; cents != expectedCents {
				t.Errorf("the central sales are %d cents, expected %d", cents, expectedCents)
			}
		})
	}
}

func newDeskReturns(salePrefix string, sinceStart time.Duration) (returns []simulate.Transaction) {
	for index := range 12 {
		returns = append(returns, newReturn(fmt.Sprint("desk-", index), fmt.Sprint(salePrefix, "-", index), sinceStart, 100))
	}
	return returns
}

// An earlier release marked no import, so the returns are sent through a lane, which then forgets them.
func TestLanesDoNotDeleteAckedRefundsThatNoOutboxHas(t *testing.T) {
	s := newSyncedLaneStore(t)
	const saleTime = oneDay + 11*time.Hour
	s.b.lines = append(s.b.lines, newSale("cancelled", saleTime, 5000), newVoid("void", "cancelled", saleTime))
	retained := slices.Clone(s.a.lines)
	s.a.lines = append(s.a.lines, newDeskReturns("a33h0m0s", saleTime)...)
	s.tradeInBothLanes(saleTime)
	s.a.lines = slices.Concat(retained, s.a.lines[len(retained)+12:])
	s.a.id = "a2"
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.syncAsNewProcess()

	s.recoverAt(2*oneDay + 12*time.Hour)
	s.tradeInBothLanes(3*oneDay + 9*time.Hour)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 1200 || !s.isFlagged(1) {
		t.Errorf("the central refunds are %d cents and isFlagged(1)=%t, expected 1200 and a flag", cents, s.isFlagged(1))
	}
}

func TestTotalsOfAJournalWithoutAckedRefundsDiffer(t *testing.T) {
	s := newTestStore(t)
	journal := newSales("sale", 20, 9*time.Hour)
	s.advanceTo(9 * time.Hour)
	s.send(slices.Concat(journal, newDeskReturns("sale", 9*time.Hour))...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	if result := s.closeWithTotals(0, 2000, 0, 20); result.Differences["refund_cents"] != -1200 {
		t.Errorf("the close returns %+v, expected a difference of -1200 refund_cents", result)
	}
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 1200 {
		t.Errorf("the central refunds are %d cents, expected 1200", cents)
	}
}

func TestSmallNewSalesDoNotStandForALargeAckedOne(t *testing.T) {
	journal := newSales("sale", 20, time.Hour)
	s := newRestoredStore(t, append(slices.Clone(journal), newSale("large", time.Hour, 900)))
	s.send(append(journal, newSales("late", 2, time.Hour)...)...)
	if result := s.closeWithTotals(0, 2200, 0, 22); result.Differences["sales_cents"] != -700 {
		t.Errorf("the close returns %+v, expected a difference of -700 sales_cents", result)
	}
	s.requireRecordedNet(2900)
}
