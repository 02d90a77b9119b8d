package gateway

// Transactions that a till could not post, and does not send again.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestFailedSaveOfAReturnFlagsTheDayOfItsSale(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without the refund of its sale`) {
		return
	}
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
}
