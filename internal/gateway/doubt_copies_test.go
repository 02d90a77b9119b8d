package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestMismatchOfADirectCloseOutlastsAnImmediateOfflineLoss(t *testing.T) {
	for name, copyGap := range map[string]func(*laneStore){
		"outboxes": (*laneStore).sendHeartbeats, "aggregators": (*laneStore).syncAsNewProcess,
	} {
		s := newSyncedLaneStore(t)
		s.sendControlTotals(0, ControlTotals{SalesCents: new(int64(9000))})
		days, version := []cell.Day{getTestDay(0)}, s.GetSummary().Version
		s.sendThrough(s.a)
		if err := s.CheckGapsCopied(days, version); !errors.Is(err, ErrGapNotCopied) {
			t.Errorf("with one copy the error is %v, expected ErrGapNotCopied", err)
		}
		copyGap(s)
		s.requireNoError(s.CheckGapsCopied(days, version))
		s.a.doubts = ""
		s.takeOverAt(2*oneDay + 8*time.Hour)
		if !s.isFlagged(0) {
			t.Errorf("day 0 is exact despite its mismatch, of which the %s have a copy", name)
		}
	}
}
