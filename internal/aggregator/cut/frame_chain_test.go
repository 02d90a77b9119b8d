package cut

import "testing"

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
