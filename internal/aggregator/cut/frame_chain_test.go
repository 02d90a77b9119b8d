package cut

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestStagedFramesStayWithinTheirBytes(t *testing.T) {
	const maxBytes = 100
	c := frameChain{applied: noCut}
	for sequence, test := range []struct{ size, expectedCount int }{{40, 1}, {40, 2}, {40, 2}, {500, 1}, {1, 1}} {
		id := ID{1, uint64(sequence + 1)}
		c.stageFrame(&Frame{Cut: &Cut{Stamp: Stamp{ID: id}}, Size: test.size}, maxBytes)
		if len(c.staged) != test.expectedCount || !c.hasFrame(id) {
			t.Fatalf("%d frames are staged after %v, expected %d with that one", len(c.staged), id, test.expectedCount)
		}
	}
}

// No later cut lists the reader's, and the floors have passed the full frame by the time that it arrives.
func TestFetchedFrameIsAppliedBehindTheFloors(t *testing.T) {
	loaded, current := &Cut{Stamp: Stamp{ID: ID{2, 1}}}, &Cut{Stamp: Stamp{ID: ID{2, 2}}}
	for _, stallCount := range []int{0, 1} {
		view := &shardView{}
		view.setPlacement(chain.Shard{Replicas: []string{"a"}})
		view.recordStatus(0, ShardStatus{Floor: &current.Stamp, Confirmed: current})
		view.recordConfirmation(loaded.ID)
		c := frameChain{applied: &Cut{Stamp: Stamp{ID: ID{1, 1}}}, stallCount: stallCount}
		c.stageFrame(&Frame{Base: loaded.ID, Cut: current}, 1)
		c.stageFrame(&Frame{Cut: loaded}, 1)
		c.takeNextFrame(view)
		c.takeNextFrame(view)
		if isCurrent := c.applied == current; isCurrent != (stallCount > 0) {
			t.Errorf("after %d fetches the reader has the cut %v", stallCount, c.applied.ID)
		}
	}
}
