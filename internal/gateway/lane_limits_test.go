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
