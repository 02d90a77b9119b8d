package gateway

import (
	"testing"
	"time"
)

func TestTotalsWithoutACountEndNoGapOfARefusedVoidAfterATakeover(t *testing.T) {
	for _, takeoverTime := range []time.Duration{directPostTime + 40*time.Minute, 2 * oneDay} {
		s := newSyncedLaneStore(t)
		s.postDirectly(newVoid("void", firstLaneSaleID, directPostTime))
		s.reportUntil(takeoverTime, s.a, s.b)
		s.syncAsNewProcess()
		s.takeOverAt(takeoverTime + time.Minute)
		s.reportUntil(3*oneDay, s.a, s.b)
		s.closeWithTotals(0, 4000, 0, 40)
		s.closeWithTotals(1, 4000, 0, 40)
		if !s.isFlagged(0) {
			t.Errorf("takeoverTime=%s: day 0 is exact without its void", takeoverTime)
		}
	}
}
