package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestRejectedVoidOfAnUnknownIDCountsAfterAWholeReplay(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	lost := newSales("lost", 20, oneDay+7*time.Hour)
	s.send(lost...)
	s.advanceTo(oneDay + 9*time.Hour)
	s.send(newSales("reserve", 20, oneDay+8*time.Hour)...)
	s.advanceTo(oneDay + 10*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(oneDay + 12*time.Hour)
	void := newVoidWithLines("v", "other-store", oneDay+12*time.Hour, 70)
	s.sendForCodes(false, void)
	s.send(append(append(journal, lost...), newSales("reserve", 20, oneDay+8*time.Hour)...)...)
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.closeWithTotals(0, 2000, 0, 20)
	s.closeWithTotals(1, 4000, 0, 40)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 70 {
		t.Errorf("refunds are %d cents, expected 70; gaps are %q", cents, s.formatGaps())
	}
}
