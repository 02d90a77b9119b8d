package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// The aggregators learn of the refusal only with the next release.
func TestTotalsWithoutACountEndNoGapOfARefusedVoidAfterATakeover(t *testing.T) {
	for _, test := range []struct {
		takeoverTime time.Duration
		hasCopy      bool
	}{{directPostTime + 40*time.Minute, true}, {directPostTime + 40*time.Minute, false}, {2 * oneDay, false}} {
		s := newSyncedLaneStore(t)
		s.postDirectly(newVoid("void", firstLaneSaleID, directPostTime))
		s.reportUntil(test.takeoverTime, s.a, s.b)
		s.syncAsNewProcess()
		s.replaceAt(test.takeoverTime+time.Minute, test.hasCopy)
		s.reportUntil(3*oneDay, s.a, s.b)
		s.closeWithTotals(0, 4000, 0, 40)
		s.closeWithTotals(1, 4000, 0, 40)
		if !s.isFlagged(0) {
			t.Errorf("%+v: day 0 is exact without its void", test)
		}
	}
}

func TestCountWithAWaitingVoidEndsTheGapsOfLostRejections(t *testing.T) {
	for name, loseEntries := range map[string]func(*laneStore){
		"takeover": func(s *laneStore) { s.recoverAt(4*oneDay + 12*time.Hour) },
		"damage":   func(s *laneStore) { s.damageRejectedList(); s.syncAsNewProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLaneStoreWithWindow(t, 4)
			s.tradeDays(0, 3)
			_, err := s.ReportRejections([]RejectedReceipt{
				{ID: "first", Day: getTestDay(1)}, {ID: "second", Day: getTestDay(3)},
			})
			s.requireNoError(err)
			s.sendThrough(s.a, newVoid("void", "unknown", 3*oneDay+10*time.Hour))
			s.tradeDays(4, 4)
			loseEntries(s)
			s.sendThrough(s.a, newSale("first", oneDay+10*time.Hour, 100), newSale("second", 3*oneDay+10*time.Hour, 100))
			s.closeWithCount(1, 41)
			s.closeWithCount(3, 43) // The tills count a second void, which no lane has delivered.
			if !s.hasGapOnDay(1) {
				t.Fatalf("the gaps are %q, expected one of day 1", s.formatGaps())
			}
			s.closeWithCount(3, 42)
			s.tradeDays(5, 5)
			s.closeAfterLoss()
			s.requireGaps("")
			s.requireUnverifiedDays("")
		})
	}
}

func TestTotalsOfAWatchedDayWithoutACountEndNoFlagOfALostRefusedVoid(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without its void`) {
		return
	}
	s := newSyncedLaneStore(t)
	s.a.hasFileSource = true
	s.postDirectly(newVoid("void", firstLaneSaleID, directPostTime))
	s.reportUntil(directPostTime+40*time.Minute, s.a, s.b)
	s.syncAsNewProcess()
	s.recoverAt(directPostTime + 41*time.Minute)
	s.reportUntil(3*oneDay, s.a, s.b)
	s.closeWithTotals(0, 4000, 0, 40)
	s.closeWithTotals(1, 4000, 0, 40)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without its void")
	}
}
