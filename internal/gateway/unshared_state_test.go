package gateway

// Takeovers in which the outboxes lack what the lost gateway knew.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// See journal/bugs/takeover-counts-resolved-rejections.md.
func TestTotalsVerifyTheDayOfAResolvedRejectionAfterALoss(t *testing.T) {
	if knownbug.ExpectFailure(t, `differ by map\[footfall:-1 sales_cents:-500\]`) {
		return
	}
	s := replaceAfterResolvedRejection(t, setOtherCurrency, false)
	if result := s.closeWithTotals(2, 4500, 0, 41); result.HasMismatch {
		t.Errorf("the tills' totals differ by %v, expected no difference", result.Differences)
	}
}

func TestAmountsEndTheGapOfALostReportedReturn(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 3)
	_, err := s.ReportRejections([]RejectedReceipt{{ID: "return", Day: getTestDay(3), OriginalID: "a33h0m0s-0"}})
	s.requireNoError(err)
	s.tradeDays(4, 4)
	s.takeOverAt(4*oneDay + 12*time.Hour)
	s.closeWithTotals(1, 4000, 0, 40)
	s.tradeDays(5, 5)
	s.sendThrough(s.a, newReturn("return", "a33h0m0s-0", 3*oneDay+10*time.Hour, 100))
	s.closeWithTotals(3, 4000, 100, 40)
	s.tradeDays(6, 6)
	s.requireGaps("")
}
