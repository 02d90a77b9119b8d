package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestMismatchOfADirectCloseOutlastsAnImmediateOfflineLoss(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact despite its mismatch`) {
		return
	}
	s := newSyncedLaneStore(t)
	s.sendControlTotals(0, ControlTotals{SalesCents: new(int64(9000))})
	s.takeOverAt(2*oneDay + 8*time.Hour)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact despite its mismatch")
	}
}

func TestReusedIDCountsAlthoughItsReturnHasOvertakenIt(t *testing.T) {
	if knownbug.ExpectFailure(t, `the sale is rejected as conflict`) {
		return
	}
	const reuseTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t) // It has no ack, so like a successor it deletes no raw data.
	s.confirmInRelay(s.a, s.a, 0, newSale("wrapped", 0, 500))
	s.reportUntil(reuseTime, s.a, s.b)
	s.sendThrough(s.b, newReturn("refund", "wrapped", reuseTime, 700))
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("wrapped", reuseTime, 700))
	for _, rejected := range s.sendThrough(s.a).Rejected {
		t.Errorf("the sale is rejected as %s", rejected.Code)
	}
}
