package gateway

// Lanes that never report some of their time, in which they may have confirmed lines of earlier days.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

func TestUnreportedTimeOfALaneFlagsTheWindowBeforeIt(t *testing.T) {
	const lossTime = 3*oneDay + 10*time.Hour
	endOn := func(offset int) func(*laneStore) {
		return func(s *laneStore) {
			s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(offset))})
		}
	}
	for name, test := range map[string]struct {
		abandonLane func(*laneStore)
		expected    bool
	}{
		"deletion":     {func(s *laneStore) { s.setLanes(chain.Lane{ID: "a"}) }, true},
		"backdated to": {endOn(2), true},
		"current to":   {endOn(3), true},
		"new outbox of a till": {func(s *laneStore) {
			s.b = &testOutbox{laneID: "b", id: "b2", since: lossTime + time.Hour}
			s.sendThrough(s.b)
		}, true},
		"sign-off before the to": {func(s *laneStore) {
			s.deliverThrough(s.b, testStart.Add(4*oneDay))
			endOn(3)(s)
		}, false},
		"report on the day after the to": {func(s *laneStore) {
			endOn(3)(s)
			s.reportUntil(4*oneDay+8*time.Hour, s.a)
			s.sendThrough(s.b)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			journal := slices.Concat(s.a.lines, s.b.lines)
			s.reportUntil(lossTime, s.a, s.b)
			s.reportUntil(lossTime+2*time.Hour, s.a)
			test.abandonLane(s)
			s.reportUntil(5*oneDay+8*time.Hour, s.a)
			s.closeWithCounts(journal, 3, 4)
			if s.isFlagged(1) != test.expected {
				t.Errorf("isFlagged(1)=%t, expected %t; the gaps are %q", !test.expected, test.expected, s.formatGaps())
			}
			s.closeWithCounts(journal, 0, 2)
			s.reportUntil(7*oneDay+8*time.Hour, s.a)
			s.requireUnverifiedDays("")
		})
	}
}

func TestLaneThatIsListedForANewSeasonHasLostNothing(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(1))})
	s.reportUntil(2*oneDay+time.Hour, s.a, s.b)
	s.reportUntil(9*oneDay, s.a)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", From: new(getTestDay(10))})
	s.b = &testOutbox{laneID: "b", id: "b2", since: 9 * oneDay}
	s.reportUntil(11*oneDay+8*time.Hour, s.a, s.b)
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

func TestBackdatedEndOfALostLaneFlagsTheWindowBeforeTheLoss(t *testing.T) {
	for _, lastOffset := range []int{3, 6} {
		s := newSyncedLaneStore(t)
		s.config.Catalog.CorrectionWindowDays = 3
		s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"})
		s.reportUntil(3*oneDay+10*time.Hour, s.a, s.b)
		editTime := time.Duration(lastOffset+2)*oneDay + 10*time.Hour
		s.reportUntil(editTime, s.a)
		s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(lastOffset))})
		s.reportUntil(editTime+oneDay, s.a)
		if !s.isFlagged(0) {
			t.Errorf("to=%d: day 0 is not flagged; the gaps are %q", lastOffset, s.formatGaps())
		}
	}
}

func TestBackdatedEndOfAReportingLaneAwaitsItsNextClaim(t *testing.T) {
	const claimTime = 3*oneDay + 10*time.Hour
	for _, isLost := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.reportUntil(claimTime, s.a, s.b)
		s.advanceTo(claimTime + 5*time.Second)
		s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(2))})
		s.restart(s.disk.CopyFiles())
		s.syncAsNewProcess()
		if !isLost {
			s.reportUntil(claimTime+10*time.Second, s.b)
		}
		s.reportUntil(5*oneDay+8*time.Hour, s.a)
		if s.isFlagged(1) != isLost {
			t.Errorf("isLost=%t: isFlagged(1)=%t; the gaps are %q", isLost, !isLost, s.formatGaps())
		}
	}
}

func TestEndedLaneThatReturnsWithAnEmptyOutboxFlagsTheWindow(t *testing.T) {
	const claimTime = 3*oneDay + 10*time.Hour
	s := newSyncedLaneStore(t)
	s.reportUntil(claimTime, s.a, s.b)
	s.advanceTo(claimTime + 5*time.Second) // Lane b confirms a refund of a sale of day 1, and loses its outbox.
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(2))})
	s.b = &testOutbox{laneID: "b", id: "b2", since: claimTime + 2*time.Hour}
	for _, sinceStart := range []time.Duration{claimTime + 3*time.Hour, 5 * oneDay, 7 * oneDay} {
		s.reportUntil(sinceStart, s.a, s.b)
		if !s.isFlagged(1) {
			t.Errorf("day 1 is exact at %s; the gaps are %q", sinceStart, s.formatGaps())
		}
	}
}

func TestLaneThatDiesBeforeTheEditThatEndsItFlagsTheWindow(t *testing.T) {
	const claimTime = 3*oneDay + 10*time.Hour
	for _, hasTakeover := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.a.lines = append(s.a.lines, s.b.lines...) // Lane a has copies of the released sales.
		s.reportUntil(claimTime, s.a, s.b)
		s.advanceTo(claimTime + 5*time.Second) // Lane b confirms a late sale of day 1, and dies.
		s.editLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(2))})
		s.requireNoError(s.SetCatalog(s.config.Catalog))
		s.syncAsNewProcess()
		if hasTakeover {
			s.replaceDisk(nil)
			s.syncAsNewProcess()
		}
		for _, sinceStart := range []time.Duration{claimTime + time.Minute, claimTime + 5*time.Hour, 5 * oneDay} {
			s.reportUntil(sinceStart, s.a)
			s.closeWithRecordedCounts(2, int(sinceStart/oneDay)-1)
			if !s.isFlagged(1) {
				t.Errorf("hasTakeover=%t: day 1 is exact at %s; the gaps are %q", hasTakeover, sinceStart, s.formatGaps())
			}
		}
	}
}
