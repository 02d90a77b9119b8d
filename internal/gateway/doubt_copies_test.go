package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestMismatchOfADirectCloseOutlastsAnImmediateOfflineLoss(t *testing.T) {
	for _, closeTime := range []time.Duration{2 * oneDay, 40 * oneDay} {
		s := newSyncedLaneStore(t)
		s.reportUntil(closeTime, s.a, s.b)
		s.syncAsNewProcess()
		s.sendControlTotals(0, ControlTotals{SalesCents: new(int64(9000))})
		days, version := []cell.Day{getTestDay(0)}, s.GetSummary().Version
		s.sendHeartbeats()
		if err := s.CheckGapsCopied(days, version); !errors.Is(err, ErrGapNotCopied) {
			t.Errorf("closeTime=%s: with one copy the error is %v, expected ErrGapNotCopied", closeTime, err)
		}
		s.syncAsNewProcess()
		s.requireNoError(s.CheckGapsCopied(days, version))
		s.recoverAt(closeTime + time.Hour)
		if !s.hasGapOnDay(0) {
			t.Errorf("closeTime=%s: day 0 is no gap despite its mismatch", closeTime)
		}
	}
}
