package gateway

// Transactions that a till could not post, and does not send again.

import (
	"testing"
	"time"
)

func TestFailedSaveOfAReturnFlagsTheDayOfItsSale(t *testing.T) {
	const returnTime = 35 * time.Hour
	s := newVerifiedStore(t)
	s.disk.SetFreeSpace(0)
	failed := append(newSales("failed", 5000, returnTime), newReturn("return", "first-0", returnTime, 100))
	if _, err := s.Ingest(encodeLines(t, failed), false); err == nil {
		t.Fatal("Ingest succeeded on a full disk")
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.advanceTo(3 * oneDay)
	if !s.isFlagged(1) {
		t.Fatal("the day of the failed batch has no flag")
	}
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without the refund of its sale")
	}
	s.closeWithTotals(0, 3000, 0, 30)
	s.closeWithTotals(1, 500_000, 100, 5000)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if !s.isFlagged(0) {
		t.Error("day 0 is exact, although the totals of day 1 differ")
	}
	s.send(failed...)
	s.settle()
	if s.isFlagged(0) || s.isFlagged(1) {
		t.Errorf("after the retry, the gaps are %q and %v is unverified", s.formatGaps(), s.GetStatus().Unverified)
	}
}
