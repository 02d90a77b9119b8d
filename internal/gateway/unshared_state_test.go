package gateway

// Takeovers in which neither the outboxes nor the standby have what the lost gateway knew.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// See journal/bugs/takeover-counts-resolved-rejections.md.
func TestTotalsVerifyTheDayOfAResolvedRejectionWithoutVerdicts(t *testing.T) {
	if knownbug.ExpectFailure(t, `differ by map\[footfall:-1 sales_cents:-500\]`) {
		return
	}
	s := takeOverAfterResolvedRejection(t, setOtherCurrency, false)
	if result := s.closeWithTotals(2, 4500, 0, 41); result.HasMismatch {
		t.Errorf("the tills' totals differ by %v, expected no difference", result.Differences)
	}
}

// See journal/bugs/takeover-forgets-a-failed-direct-post.md.
func TestTakeoverBeforeThePeersPollFlagsAFailedDirectPost(t *testing.T) {
	if knownbug.ExpectFailure(t, "day 0 is exact without the failed return") {
		return
	}
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	s.failDirectPost(newReturn("return", firstLaneSaleID, directPostTime, 100))
	s.takeOverAt(directPostTime + 40*time.Minute)
	s.reportUntil(3*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without the failed return")
	}
}
