package gateway

// Losses and lane edits that an earlier writer or release has dealt with.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/lane"
)

func TestUpgradedRelayReopensNoClosedLoss(t *testing.T) {
	s := newShutLaneStore(t)
	start := testStart.Add(2*oneDay + 10*time.Minute)
	loss := []lane.Span{{Since: start.UnixMilli(), Through: start.Add(time.Hour).UnixMilli()}}
	s.a.downtimes = loss
	s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
	s.requireGaps("missing_lane 2..2")
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 2, 2)
	s.a.downtimes, s.a.losses = nil, loss
	s.requireHealed()
}

// takeOverWithOldBundle edits the lanes on day 1. On day 4, a successor with the first revision gets the third.
func (s *laneStore) takeOverWithOldBundle(lanes ...chain.Lane) {
	bundled := s.config.Catalog
	s.config.Catalog = bundled.Clone()
	s.config.Catalog.Revision++
	s.setLanes(lanes...)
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
	if knownbug.ExpectFailure(t, `day 4 lacks a lane that was deleted before`) {
		return
	}
	s := newShutLaneStore(t)
	s.takeOverWithOldBundle(chain.Lane{ID: "a"})
	if s.engine.state.Lanes.Edits.MissingDays.contains(getTestDay(4)) {
		t.Error("day 4 lacks a lane that was deleted before")
	}
}
