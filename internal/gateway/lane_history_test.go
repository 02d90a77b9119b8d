package gateway

// Losses and lane edits that an earlier writer or release has dealt with.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// takeOverWithOldBundle edits the lanes on day 1. On day 4, a successor with the first revision gets the third.
func (s *laneStore) takeOverWithOldBundle(lanes ...chain.Lane) {
	bundled := s.config.Catalog
	s.editLanes(lanes...)
	s.requireNoError(s.SetCatalog(s.config.Catalog))
	edited := s.config.Catalog
	s.reportUntil(4*oneDay+7*time.Hour, s.a)
	s.syncAsNewProcess()
	s.config.Catalog = bundled
	s.replaceDisk(nil)
	s.config.Catalog = edited.Clone()
	s.config.Catalog.Revision++
	s.setLanes(lanes...)
	s.syncAsNewProcess()
	s.reportUntil(5*oneDay+7*time.Hour, s.a)
}

func TestSuccessorDoesNotApplyAnOldEndOfALaneToThePresent(t *testing.T) {
	s := newShutLaneStore(t)
	s.deliverThrough(s.b, testStart.Add(2*oneDay))
	s.takeOverWithOldBundle(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(1))})
	s.requireHealed()
}

func TestSuccessorDoesNotApplyAnOldDeletionOfALaneToThePresent(t *testing.T) {
	s := newShutLaneStore(t)
	s.takeOverWithOldBundle(chain.Lane{ID: "a"})
	if s.engine.state.Lanes.Edits.MissingDays.contains(getTestDay(4)) {
		t.Error("day 4 lacks a lane that was deleted before")
	}
}

// The lost writer has revision 2, which edits no lane. Its successor starts with revision 1, and gets the "to" in 3.
func TestSuccessorFlagsUnsentSalesAfterABackdatedEndOfTheirLane(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		bundled := s.config.Catalog
		s.editLanes(s.store.Lanes...)
		s.requireNoError(s.SetCatalog(s.config.Catalog))
		s.reportUntil(oneDay+12*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		s.a.lines = append(s.a.lines, s.b.lines...) // Lane a has copies of the released sales.
		s.sendThrough(s.b, newSales("unsent", 20, oneDay+12*time.Hour)...)
		s.editLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", To: new(getTestDay(0))})
		edited := s.config.Catalog
		if !isRecorded {
			edited.Stores[0].LaneEdits = nil
		}
		s.config.Catalog = bundled
		s.replaceDisk(nil)
		s.requireNoError(s.SetCatalog(edited))
		s.syncAsNewProcess()
		s.reportUntil(2*oneDay+8*time.Hour, s.a)
		if !s.isFlagged(1) {
			t.Errorf("isRecorded=%t: day 1 is exact without the unsent sales of lane b", isRecorded)
		}
	}
}

func TestSuccessorWithANewBundleFlagsTheDayOfADeletedLane(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.sendThrough(s.b, newSales("unsent", 20, oneDay+10*time.Hour)...)
		s.a.lines = append(s.a.lines, s.b.lines[:40]...) // It has copies of the released sales.
		s.editLanes(chain.Lane{ID: "a"})
		if isAnnounced { // An announcement has the new revision and the old gaps.
			s.central.Summary.ChainRevision = s.config.Catalog.Revision
		}
		s.replaceDisk(nil)
		s.syncAsNewProcess()
		s.reportUntil(2*oneDay+8*time.Hour, s.a)
		if !s.isFlagged(1) {
			t.Errorf("isAnnounced=%t: day 1 is exact without the deleted lane", isAnnounced)
		}
	}
}
