package query

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// startingNode begins to serve at one call of IsServing.
type startingNode struct {
	Node
	remainingCallCount atomic.Int32
}

func (n *startingNode) IsServing() bool { return n.remainingCallCount.Add(-1) < 0 }

func TestSumsAreBuiltWheneverTheNodeBeginsToServe(t *testing.T) {
	t.Parallel()
	fixture := newGenerator(t, 2).nodes[0]
	fixture.cluster.publish(0, buildSummary(t, "2027-02-01T00:00:00Z"), nil)
	fixture.cluster.sealCuts()
	fixture.hasBuiltSums.Store(true) // The shared reader loads its Parts from this node.
	for callCount := range int32(12) {
		node, log := &startingNode{Node: fixture.node}, &strings.Builder{}
		node.remainingCallCount.Store(callCount)
		c := NewCoordinator(node, Options{
			Budget: fixture.budget, Sums: fixture.sums, GetTime: fixture.getTime, GetCacheBytes: fixture.getCacheBytes,
			Logger: slog.New(slog.NewTextHandler(log, nil)),
		})
		c.reader = fixture.reader
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var group sync.WaitGroup
		group.Go(func() { c.MaintainSums(ctx) })
		for c.IsBuildingSums() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
		group.Wait()
		if c.IsBuildingSums() || log.Len() > 0 {
			t.Fatalf("callCount=%d: IsBuildingSums=%t, and the log has %q", callCount, c.IsBuildingSums(), log)
		}
	}
}
