package gateway

import (
	"testing"
	"time"
)

func TestReplayDoesNotDoubleTheUsualActivity(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 2)
	s.syncCentral()
	s.replaceDisk(nil)
	s.replayWithCounts(journal)
	s.send(newSales("morning", 20, 4*oneDay+9*time.Hour)...)
	s.advanceTo(4*oneDay + 20*time.Hour)
	if counts := s.engine.state.Activity[getTestDay(1)]; counts[12] != 20 || s.hasGapOnDay(4) {
		t.Errorf("day 1 has %d transactions at noon, and the gaps are %q; expected 20 and none of day 4",
			counts[12], s.formatGaps())
	}
}

func TestSilentDaysBeforeTheReplayLackNoLane(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.confirmInRelay(s.a, s.a, oneDay+10*time.Hour)
	s.reportUntil(100*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.recoverAt(101 * oneDay)
	s.requireGaps("gateway_replaced 99..100, no_transactions 2..100")
}

func TestRelaysClaimDoesNotExplainTheSilenceOfItsTills(t *testing.T) {
	s := newLaneStore(t)
	trade := func(sinceStart time.Duration) {
		sales := newSales(sinceStart.String(), 40, sinceStart)
		s.confirmInRelay(s.a, s.a, sinceStart, sales...)
		s.reportUntil(sinceStart+90*time.Minute, s.a, s.b)
	}
	for day := range time.Duration(4) {
		trade(day*oneDay + 9*time.Hour)
		if day != 2 {
			trade(day*oneDay + 15*time.Hour)
		}
	}
	s.requireGaps("no_transactions 2..2")
	s.syncAsNewProcess()
	s.recoverAt(4*oneDay + 7*time.Hour)
	s.closeWithRecordedCounts(3, 3)
	s.requireGaps("no_transactions 2..2")
	s.confirmInRelay(s.a, s.a, 4*oneDay+7*time.Hour, newSales("late", 40, 2*oneDay+15*time.Hour)...)
	trade(4*oneDay + 9*time.Hour)
	trade(4*oneDay + 15*time.Hour)
	s.requireHealed()
}
