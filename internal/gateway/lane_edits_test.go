package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func TestRemovalOfALaneEndsNoGap(t *testing.T) {
	remaining := []chain.Lane{{ID: "a"}}
	for name, removeLane := range map[string]func(*laneStore){
		"deletion":   func(s *laneStore) { s.setLanes(remaining...) },
		"earlier to": func(s *laneStore) { s.setLanes(remaining[0], chain.Lane{ID: "b", To: new(getTestDay(0))}) },
		"deletion during a stop": func(s *laneStore) {
			s.config.Catalog = s.config.Catalog.Clone()
			s.config.Catalog.Stores[0].Lanes = remaining
			s.restart(s.disk.CopyFiles())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(2*oneDay+8*time.Hour, s.a)
			removeLane(s)
			s.reportUntil(4*oneDay+8*time.Hour, s.a)
			s.requireGaps("missing_lane 1..2")
			s.syncAsNewProcess()

			s.replaceDisk(nil)
			s.syncAsNewProcess()
			s.reportUntil(5*oneDay+8*time.Hour, s.a)
			s.closeWithCounts(s.a.lines, 2, 2)
			if !s.isFlagged(0) || !s.hasGapOnDay(1) || s.hasGapOnDay(2) {
				t.Errorf("the gaps are %q after a takeover, expected day 1, with day 0 unverified", s.formatGaps())
			}
		})
	}
}

func TestAddedLaneIsExpectedOnCoveredDays(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	s.setLanes(append(slices.Clone(s.store.Lanes), chain.Lane{ID: "c", From: new(getTestDay(1))})...)
	s.reportUntil(2*oneDay+10*time.Hour, s.a, s.b)
	s.requireGaps("missing_lane 1..2")
	s.reportUntil(2*oneDay+12*time.Hour, s.a, s.b, &testOutbox{laneID: "c", id: "c1"})
	s.requireGaps("")
}

func TestLanesProveNoDayWithDirectSalesFromBeforeTheirListing(t *testing.T) {
	s := &laneStore{newTestStore(t), &testOutbox{laneID: "a", id: "a1"}, &testOutbox{laneID: "b", id: "b1"}}
	s.send(newSales("direct", 3, 8*time.Hour)...)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"})
	s.syncAsNewProcess()
	s.recoverAt(7 * time.Hour)
	s.tradeInBothLanes(9 * time.Hour)
	s.reportUntil(2*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without its direct sales")
	}
}

func TestClearingCoversOnlyTheReleasedTimeOfItsDay(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.reportRejection(1)
		_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
		s.requireNoError(err)
		s.reportUntil(oneDay+12*time.Hour+30*time.Minute, s.a, s.b)
		s.requireGaps("cleared 1..1")
		if hasTakeover {
			s.syncAsNewProcess()
			s.recoverAt(oneDay + 14*time.Hour)
		}
		s.reportUntil(2*oneDay+8*time.Hour, s.a)
		if !s.engine.builder.gaps[wire.Gap_MISSING_LANE].contains(getTestDay(1)) {
			t.Fatalf("the gaps are %q, expected a missing lane on day 1", s.formatGaps())
		}
		_, err = s.ClearGaps(getTestDay(1), getTestDay(1))
		s.requireNoError(err)
		s.reportUntil(2*oneDay+10*time.Hour, s.a)
		s.requireGaps("cleared 1..1, missing_lane 2..2")
	}
}

func TestSuccessorAppliesALaneEditThatTheAdoptedVersionPrecedes(t *testing.T) {
	for name, lanes := range map[string][]chain.Lane{
		"deletion": {{ID: "a"}}, "addition": {{ID: "a"}, {ID: "b"}, {ID: "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.sendThrough(s.b, newSales("unsent", 20, oneDay+10*time.Hour)...)
			s.replaceDisk(nil)
			s.config.Catalog = s.config.Catalog.Clone()
			s.config.Catalog.Revision++
			s.setLanes(lanes...)
			s.syncAsNewProcess()
			s.reportUntil(2*oneDay+8*time.Hour, s.a)
			missingDays := s.engine.builder.gaps[wire.Gap_MISSING_LANE]
			if !missingDays.contains(getTestDay(1)) || missingDays.contains(getTestDay(0)) != (name == "addition") {
				t.Errorf("the gaps are %q, expected a missing lane on each day that it has not reported", s.formatGaps())
			}
		})
	}
}

func TestReportEndsAnAdoptedMissingLaneAfterAnUnrelatedEdit(t *testing.T) {
	for editCount := range uint64(2) {
		s := newSyncedLaneStore(t)
		s.reportUntil(2*oneDay+8*time.Hour, s.a) // Lane b is down.
		s.syncAsNewProcess()
		s.config.Catalog = s.config.Catalog.Clone()
		s.config.Catalog.Revision += editCount
		s.takeOver()
		s.syncAsNewProcess()
		s.reportUntil(4*oneDay+8*time.Hour, s.a, s.b)
		if len(s.engine.builder.gaps[wire.Gap_MISSING_LANE]) > 0 {
			t.Errorf("editCount=%d: the gaps are %q, expected no missing lane", editCount, s.formatGaps())
		}
	}
}
