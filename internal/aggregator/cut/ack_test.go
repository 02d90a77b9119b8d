package cut

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func TestAckEndsAtItsCutOrItsDeadline(t *testing.T) {
	var q ackQueue
	var results []bool
	// The last push is a new gateway's, after a total loss.
	for _, pushed := range []*wire.Summary{{Epoch: 1, Version: 5}, {Epoch: 1, Version: 6}, {Epoch: 1, HistoryId: 9}} {
		isMet := func(c *Cut) bool { return c.hasState(0, pushed) }
		q.waits = append(q.waits, ackWait{isMet, ackTimeout, func(isVisible bool) { results = append(results, isVisible) }})
	}
	for _, step := range []struct {
		version  uint64
		now      time.Duration
		expected []bool
	}{{4, 0, nil}, {5, 0, []bool{true}}, {7, 0, []bool{true, true}}, {7, ackTimeout, []bool{true, true, false}}} {
		confirmed := &Cut{Stamp: Stamp{ID: ID{1, step.version}}, Stores: listStates(step.version)}
		for _, call := range q.takeFinished(confirmed, step.now) {
			call()
		}
		if !slices.Equal(results, step.expected) {
			t.Fatalf("at version %d and %v the results are %v, expected %v", step.version, step.now, results, step.expected)
		}
	}
}

func TestAcksAreLateOnlyWhileTheCutsOfTheirShardAdvance(t *testing.T) {
	c, _ := newInstantCluster(3, 2)
	n := c.nodes[c.ids[0]]
	checkAfter := func(duration time.Duration, isLate bool) {
		t.Helper()
		for end := c.now + duration; c.now < end; {
			c.runTick()
		}
		if n.HasLateAcks() != isLate {
			t.Errorf("HasLateAcks is %t at %s", !isLate, c.now)
		}
	}
	waitForever := func() { n.waitForState(1, &wire.Summary{Version: 1 << 40}, func(bool) {}) }
	waitForever()
	checkAfter(maxCutInterval, false)
	checkAfter(lateAckDelay, true)
	checkAfter(ackTimeout, false)
	waitForever()
	checkAfter(2*lateAckDelay, false)
	n.WaitForBarrier(1, func(bool) {}) // That causes a cut.
	checkAfter(maxCutInterval, true)
}
