package gateway

import (
	"testing"
	"time"
)

func TestNegativeVoidThatOvertakesItsSaleIsAGapOnlyAfterEveryLaneHasReported(t *testing.T) {
	for _, hasSale := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		const saleTime = oneDay + 11*time.Hour
		sale, void := newSale("sale", saleTime, -700), newVoid("void", "sale", saleTime)
		void.Lines, s.b.lines = sale.Lines, append(s.b.lines, newSales("regular", 20, saleTime)...)
		s.b.lines = append(s.b.lines, void)
		s.reportUntil(saleTime+2*time.Hour, s.b)
		s.syncAsNewProcess()
		s.requireGaps("missing_lane 1..1")
		if hasSale {
			s.a.lines = append(s.a.lines, sale)
		}
		s.takeOverAt(saleTime + 3*time.Hour)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		if s.isFlagged(1) == hasSale {
			t.Errorf("hasSale=%t: the gaps are %q, and the unverified days %v", hasSale, s.formatGaps(), s.listUnverifiedDays())
		}
	}
}
