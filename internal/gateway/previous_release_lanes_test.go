package gateway

// Takeovers that lack a record because a program of release 0.5.0 did not write it.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// A gateway of 0.5.0 leaves no trace of a resolved rejection, so the misdated line is added only to the outbox.
func TestReplayWithoutArrivalTimesFlagsAMisdatedLine(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.sendThrough(s.a, newSale("corrected", oneDay+10*time.Hour, 100))
	s.reportUntil(5*oneDay, s.a, s.b)
	s.settle()
	s.syncAsNewProcess()
	s.a.lines = append(s.a.lines, newSale("misdated", 3*oneDay+10*time.Hour, 100))
	s.takeOverAt(6 * oneDay)
	s.reportUntil(8*oneDay, s.a, s.b)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentral(cell.ViewPartition).SalesCents; cents != 8100 && !s.isFlagged(3) {
		t.Errorf("the sales are %d cents and day 3 is exact, expected 8100 or a flag", cents)
	}
}

func TestSuccessorWithANewBundleFlagsAnUnrecordedLaneDeletion(t *testing.T) {
	for _, isWriterOld := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.a.lines = append(s.a.lines, s.b.lines...) // Lane a has copies of the released sales.
		s.sendThrough(s.b, newSales("unsent", 20, oneDay+10*time.Hour)...)
		s.editLanes(chain.Lane{ID: "a"})
		s.config.Catalog.Stores[0].LaneEdits = nil // The command of 0.5.0 records no edit.
		if isWriterOld {
			s.central.Summary.LaneRevision, s.central.Summary.LaneDigest = 0, 0
		}
		s.replaceDisk(nil)
		s.syncAsNewProcess()
		s.reportUntil(2*oneDay+8*time.Hour, s.a)
		if !s.isFlagged(1) {
			t.Errorf("isWriterOld=%t: day 1 is exact without the unsent sales of the deleted lane", isWriterOld)
		}
	}
}

func TestTakeoverFlagsNothingIfTheWritersLanesAreKnown(t *testing.T) {
	for name, prepareTakeover := range map[string]func(*laneStore){
		"unseen edit that only reorders the lanes": func(s *laneStore) {
			s.editLanes(chain.Lane{ID: "b"}, chain.Lane{ID: "a"})
		},
		"writer of 0.5.0 with the current revision": func(s *laneStore) {
			s.central.Summary.LaneRevision, s.central.Summary.LaneDigest = 0, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			prepareTakeover(s)
			s.takeOverAt(oneDay + 12*time.Hour)
			s.requireHealed()
		})
	}
}
