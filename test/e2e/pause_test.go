package e2e

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// startPausingProxy forwards to aggregator. It calls onBacklog once a connection has carried part of a backlog,
// and before it forwards the rest. It calls onConnect for each connection.
func startPausingProxy(t *testing.T, aggregator *localcluster.Aggregator, onConnect, onBacklog func()) string {
	const backlogPartBytes = 32 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", aggregator.SyncAddress)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		if _, err := io.CopyN(far, near, backlogPartBytes); err == nil {
			onBacklog()
			_, _ = io.Copy(far, near) // The gateway ends the connection.
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			onConnect()
			go forwardConnection(near)
		}
	}()
	return listener.Addr().String()
}

// The time is only logged: links.TestBacklogLeavesAPausedAggregator bounds it, in simulated time.
func TestBacklogIsAckedWhileItsReceiverIsPaused(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	replay := newReplay(t, simulate.Options{BasketsPerDay: 8000})
	cluster, gateway := replay.Cluster, replay.Stores[0].Gateway
	var paused atomic.Pointer[localcluster.Aggregator]
	var returnCount atomic.Int64
	pauseTimes, once := make(chan time.Time, 1), sync.Once{}
	gateway.AggregatorAddresses = map[string]string{}
	for _, aggregator := range cluster.Aggregators {
		countReturn := func() {
			if paused.Load() == aggregator {
				returnCount.Add(1)
			}
		}
		gateway.AggregatorAddresses[aggregator.ID] = startPausingProxy(t, aggregator, countReturn, func() {
			once.Do(func() {
				aggregator.Pause()
				paused.Store(aggregator)
				pauseTimes <- time.Now()
			})
		})
	}
	requireNoError(t, gateway.Restart(ctx))
	for range 10 {
		requireNoError(t, replay.Advance(ctx, replay.Now.Add(12*time.Hour)))
	}
	requireNoError(t, gateway.Stop())
	requireNoError(t, cluster.Start(ctx))
	waitUntilAcked(ctx, t, gateway)
	if paused.Load() == nil {
		t.Fatal("the backlog was too small to pause its receiver")
	}
	t.Logf("the ack followed the pause by %s", time.Since(<-pauseTimes))
	if count := returnCount.Load(); count >= 3 { // On a loaded machine, a failover may pass it again.
		t.Errorf("the gateway returned to the paused aggregator %d times", count)
	}
	paused.Load().Resume()
	requireOracleTotals(ctx, t, replay)
}
