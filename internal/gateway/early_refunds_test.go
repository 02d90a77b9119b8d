package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestReplayKeepsARefundThatIsDatedOnTheUnprovenDayBeforeItsSale(t *testing.T) {
	s := newTestStore(t)
	earlier, journal := s.tradeDays(0, 1), s.tradeDays(2, 2)
	early := newDeskReturns("day-60h0m0s", oneDay+21*time.Hour)
	s.send(early...)
	journal = append(journal, s.tradeDays(3, 3)...)
	s.settle()
	s.syncCentral()
	requireRefund := func(isFlagExpected bool) {
		t.Helper()
		s.settle()
		s.syncCentral()
		cents := s.sumCentralDay(2)[cell.RefundCents]
		if cents != 1200 && !s.isFlagged(2) || s.isFlagged(2) != isFlagExpected {
			t.Errorf("day 2 has refunds of %d cents and isFlagged=%t, expected 1200", cents, s.isFlagged(2))
		}
	}
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(5*oneDay + 8*time.Hour)
	s.sendForCodes(true, journal...)
	s.closeWithCounts(journal, 2, 4)
	requireRefund(true)
	earlier = append(earlier, early...)
	s.sendForCodes(true, earlier...)
	s.closeWithCounts(earlier, 0, 1)
	requireRefund(false)
}
