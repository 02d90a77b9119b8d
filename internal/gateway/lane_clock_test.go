package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func newSystemClockLaneStore(t *testing.T, offset time.Duration) (*laneStore, *fakeClock) {
	s, clock := newLaneStore(t), &fakeClock{offset: offset}
	s.config.Clock = clock.readTime
	s.restart(nil)
	return s, clock
}

func (s *laneStore) claimThrough(sinceStart time.Duration) lane.Reply {
	s.t.Helper()
	report, err := s.IngestLane(lane.Header{
		Version: lane.Version, Lane: "a", Outbox: "a1", IsRestart: true, Since: testStart, Through: testStart.Add(sinceStart),
	}, nil)
	s.requireNoError(err)
	return report.Reply
}

func TestClockIsUnverifiedUntilAnAggregatorAgrees(t *testing.T) {
	s, _ := newSystemClockLaneStore(t, 0)
	before := s.claimThrough(0).Clock
	s.ObserveCentralTime(testStart)
	if after := s.claimThrough(0).Clock; before != lane.UnverifiedClock || after != lane.SystemClock {
		t.Errorf("the clock is %q and then %q, expected unverified and then system", before, after)
	}
}

func TestClaimEndsAtTheTrustedTime(t *testing.T) {
	s, clock := newSystemClockLaneStore(t, 3*oneDay)
	clock.elapsed = time.Hour
	requireThrough := func(label string) {
		t.Helper()
		if through := s.engine.state.Lanes.Cursors["a"].GetThrough(); !through.Equal(testStart.Add(time.Hour)) {
			t.Errorf("a claim from %s the dispute ends at %s, expected the aggregator's time", label, through)
		}
	}
	s.claimThrough(3 * oneDay)
	s.ObserveCentralTime(testStart.Add(time.Hour))
	requireThrough("before")
	s.claimThrough(3 * oneDay)
	requireThrough("after")
}

func TestConfirmationByAJumpedClockRejectsNoCurrentSale(t *testing.T) {
	for _, isChecked := range []bool{false, true} {
		s, clock := newSystemClockLaneStore(t, 0)
		s.confirmInRelay(s.a, s.a, 45*oneDay+time.Hour, newSales("a", 5, 0)...)
		if isChecked { // Its own clock refutes the confirmation.
			s.ObserveCentralTime(testStart)
		} else { // It shares the jump, by which an outbox extends each window.
			clock.offset = 45 * oneDay
			for index := range s.a.confirmations {
				s.a.confirmations[index].WindowDays += 46
			}
		}
		clock.elapsed = time.Hour
		if report := s.deliverThrough(s.a, testStart.Add(time.Hour)); len(report.Rejected) > 0 {
			t.Errorf("isChecked=%t: the rejections are %+v, expected none", isChecked, report.Rejected)
		}
	}
}

func TestSlowUncheckedClockRejectsNoConfirmedSale(t *testing.T) {
	s, _ := newSystemClockLaneStore(t, -30*time.Hour)
	s.confirmInRelay(s.a, s.a, time.Hour, newSales("a", 5, 0)...)
	if report := s.deliverThrough(s.a, testStart.Add(time.Hour)); len(report.Rejected) > 0 {
		t.Errorf("the rejections are %+v, expected none", report.Rejected)
	}
}

func TestFailbackFromASlowStandbyPostsNothingLate(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.tradeInBothLanes(oneDay + 12*time.Hour)
	s.syncAsNewProcess()
	clock := &fakeClock{elapsed: oneDay + 14*time.Hour, offset: -20 * time.Hour}
	s.config.Clock = clock.readTime
	s.restart(map[string][]byte{})
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	s.syncAsNewProcess()
	s.a.lines = append(s.a.lines, newSales("slow", 20, oneDay+14*time.Hour)...)
	for range 2 {
		s.deliverThrough(s.a, testStart.Add(clock.elapsed))
		s.deliverThrough(s.b, testStart.Add(clock.elapsed))
		s.runHours(clock, 1)
	}
	s.syncAsNewProcess()
	s.config.Clock, s.clock.now = nil, testStart.Add(clock.elapsed)
	s.recoverAt(oneDay + 16*time.Hour)
	s.tradeInBothLanes(oneDay + 17*time.Hour)
	s.tradeInBothLanes(2*oneDay + 10*time.Hour)
	s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
	if posted := s.GetSummary().PostedLate; posted != nil {
		t.Errorf("days are posted late: %v", posted)
	}
	s.requireHealed()
}
