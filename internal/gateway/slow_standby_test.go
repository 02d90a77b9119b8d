package gateway

import (
	"testing"
	"time"
)

// No aggregator gives the standby the right time.
func TestFailbackFromAnUncheckedSlowStandbyPostsNothingLate(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.tradeInBothLanes(oneDay + 12*time.Hour)
	s.syncAsNewProcess()
	s.config.ManualTime = testStart.Add(18 * time.Hour)
	s.restart(map[string][]byte{})
	s.syncAsNewProcess()
	s.a.lines = append(s.a.lines, newSales("slow", 20, oneDay+14*time.Hour)...)
	s.reportUntil(20*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.takeOverAt(oneDay + 16*time.Hour)
	s.tradeInBothLanes(oneDay + 17*time.Hour)
	s.tradeInBothLanes(2*oneDay + 10*time.Hour)
	s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
	if posted := s.GetSummary().PostedLate; posted != nil {
		t.Errorf("days are posted late: %v", posted)
	}
}
