package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestLostOnlyCopyFlagsEachDayThatItsLinesMayBeOf(t *testing.T) {
	const lossStart, lossEnd = 2*oneDay + 10*time.Minute, 2*oneDay + 3*time.Hour
	for name, loseOutbox := range map[string]func(*testOutbox){
		"a peer reports the loss": func(o *testOutbox) {
			o.losses = []lane.Span{{Since: testStart.Add(lossStart).UnixMilli(), Through: testStart.Add(lossEnd).UnixMilli()}}
		},
		"the outbox starts empty": func(o *testOutbox) { o.since = lossEnd },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShutLaneStore(t)
			s.confirmInRelay(s.a, s.a, oneDay+10*time.Hour)
			s.reportUntil(lossStart, s.a, s.b)
			s.syncAsNewProcess()
			loseOutbox(s.a)
			s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
			s.requireGaps("missing_lane 2..2")
			journal := slices.Concat(s.a.lines, s.b.lines)
			s.closeWithCounts(journal, 2, 2)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.syncAsNewProcess()
			s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
			s.requireUnverifiedDays("0..1")
			s.closeWithCounts(journal, 0, 1)
			s.requireHealed()
		})
	}
}

func TestSuccessorDoesNotFlagAnOldLossAgain(t *testing.T) {
	s := newShutLaneStore(t)
	start := testStart.Add(oneDay + 10*time.Hour + 30*time.Minute)
	s.a.losses = []lane.Span{{Since: start.UnixMilli(), Through: start.Add(time.Hour).UnixMilli()}}
	s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 1)
	s.syncAsNewProcess()
	s.reportUntil(70*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.takeOverAt(71*oneDay + 7*time.Hour)
	s.requireUnverifiedDays("")
	s.requireGaps("")
}
