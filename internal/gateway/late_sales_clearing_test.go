package gateway

import (
	"testing"
	"time"
)

// The rejected line is a sale, and day 0 has no rejection. See journal/bugs/clearing-leaves-a-late-lanes-day-a-gap.md.
func TestTotalsEndTheGapOfALateLaneBeforeAClearedRejection(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		s := newLaneStore(t)
		s.tradeInBothLanes(9 * time.Hour)
		s.syncAsNewProcess()
		s.a.lines = append(s.a.lines, newSales("next", 20, oneDay+9*time.Hour)...)
		s.reportUntil(oneDay+12*time.Hour, s.a) // Lane b is partitioned.
		_, err := s.ReportRejections([]RejectedReceipt{{ID: "sale", Day: getTestDay(1)}})
		s.requireNoError(err)
		s.reportUntil(2*oneDay, s.a)
		s.syncAsNewProcess()
		if hasTakeover {
			s.takeOver()
			s.syncAsNewProcess()
		}
		s.sendThrough(s.b, newSales("late", 20, 12*time.Hour)...)
		s.reportUntil(3*oneDay, s.a, s.b)
		s.closeWithRecordedCounts(0, 0)
		_, err = s.ClearGaps(getTestDay(1), getTestDay(1))
		s.requireNoError(err)
		s.reportUntil(3*oneDay+time.Hour, s.a, s.b)
		s.closeWithRecordedCounts(0, 0)
		if gaps := s.formatGaps(); gaps != "cleared 1..1" {
			t.Errorf("hasTakeover=%t: the gaps are %q, expected only the cleared day", hasTakeover, gaps)
		}
	}
}
