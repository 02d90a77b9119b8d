package gateway

// Takeovers that lack a record because a program of release 0.5.0 did not write it.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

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
			s.recoverAt(oneDay + 12*time.Hour)
			s.requireHealed()
		})
	}
}
