package gateway

// Lines whose outbox has no confirmation time, so that a replay cannot repeat their verdict.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestReplayFlagsARejectedLineWithoutItsConfirmationTime(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalDay, statedDay time.Duration
		isOnline              bool
	}{
		"future": {1, 3, true}, "future while offline": {1, 3, false}, "too old": {40, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(test.arrivalDay*oneDay+11*time.Hour, s.a, s.b)
			s.sendThrough(s.a, newSale("misdated", test.statedDay*oneDay+13*time.Hour, 700))
			s.resolveRejections("misdated")
			s.reportUntil((test.arrivalDay+4)*oneDay, s.a, s.b)
			s.requireGaps("")
			s.requireUnverifiedDays("")
			if test.isOnline {
				s.syncAsNewProcess()
			}
			s.takeOverAt((test.arrivalDay + 5) * oneDay)
			s.reportUntil((test.arrivalDay+7)*oneDay, s.a, s.b)
			if !s.isFlagged(int(test.statedDay)) {
				t.Errorf("day %d is exact with the totals %+v", test.statedDay, s.getRecorded())
			}
		})
	}
}

// The lost gateway has left no mark, as one of release 0.5.0.
func TestReplayFlagsALineThatItsEstimatedArrivalMisdates(t *testing.T) {
	for arrival, expected := range map[time.Duration]bool{oneDay + 10*time.Hour: true, 3*oneDay + time.Hour: false} {
		s := newSyncedLaneStore(t)
		s.reportUntil(5*oneDay, s.a, s.b)
		s.syncAsNewProcess()
		s.confirmInRelay(s.a, s.a, 0, newSales("replayed", 20, 3*oneDay+10*time.Hour)...)
		for index := range s.a.confirmations {
			estimate := min(s.a.lines[index].Time.Unix(), testStart.Add(arrival).Unix())
			s.a.confirmations[index] = lane.Confirmation{Time: estimate, IsEstimate: true}
		}
		s.takeOverAt(6 * oneDay)
		s.reportUntil(8*oneDay, s.a, s.b)
		if s.isFlagged(3) != expected {
			t.Errorf("arrival=%s: isFlagged(3)=%t, expected %t", arrival, !expected, expected)
		}
	}
}
