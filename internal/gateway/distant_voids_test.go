package gateway

// Voids with lines whose original precedes the correction window.

import (
	"testing"
	"time"
)

func TestTakeoverFlagsTheDayOfAResolvedVoidOfADistantOriginal(t *testing.T) {
	const voidTime = 18*oneDay + 10*time.Hour
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 16)
	s.recoverAt(16*oneDay + 12*time.Hour)
	s.closeAfterLoss()
	s.tradeDays(17, 18)
	if report := s.sendThrough(s.a, newVoidWithLines("void", "a33h0m0s-0", voidTime, 100)); len(report.Rejected) != 1 {
		t.Fatalf("the report is %+v, expected one rejection", report)
	}
	s.sendThrough(s.a, newReturn("again", "", voidTime, 100))
	s.resolveRejections("void")
	s.tradeDays(19, 21)
	s.requireGaps("")
	s.requireUnverifiedDays("")
	s.recoverAt(21*oneDay + 12*time.Hour)
	s.tradeDays(22, 24)
	if !s.isFlagged(18) {
		t.Errorf("day 18 is exact, and the log has refunds of %d cents; expected a flag", s.getRecorded().RefundCents)
	}
}

func TestTakeoverRejectsNoAckedVoidOfADeletedSale(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 9)
	s.sendThrough(s.a, newVoidWithLines("void", "a33h0m0s-0", 9*oneDay+10*time.Hour, 100))
	s.tradeDays(10, 11)
	if report := s.GetStatus(); len(report.Gaps) > 0 {
		t.Fatalf("the gaps before the takeover are %v, expected none", report.Gaps)
	}
	s.takeOverAt(11*oneDay + 12*time.Hour)
	s.tradeDays(12, 14)
	s.requireGaps("")
}
