package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/httpapi"
)

// These tests run on a simulated clock over in-memory connections, so their durations are exact on any machine.

type nodeBehavior struct {
	isKilled   bool
	stallUntil time.Time     // Nothing is answered before it.
	delay      time.Duration // Added to every request, including probes.
	queryTime  time.Duration
	bodyTime   time.Duration // From the first half of an answer to the second, which a new stallUntil also delays.
	refusal    *client.Error
	isSlow     bool
	isUnready  bool
}

// fakeNode is an aggregator and its own net.Listener.
type fakeNode struct {
	behavior    atomic.Pointer[nodeBehavior]
	queryCount  atomic.Int64
	probeCount  atomic.Int64
	workTime    atomic.Int64 // Nanoseconds spent on queries, including cancelled ones.
	connections chan net.Conn
}

func (n *fakeNode) Accept() (net.Conn, error) {
	if connection, isOpen := <-n.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (n *fakeNode) Close() error   { close(n.connections); return nil }
func (n *fakeNode) Addr() net.Addr { return &net.TCPAddr{} }

// sleepOrCancel avoids time.After(0), which crashed the Go 1.26 runtime in a synctest bubble under -race.
func sleepOrCancel(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	<-ctx.Done()
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	behavior, isQuery := n.behavior.Load(), request.URL.Path == "/v1/query"
	if isQuery {
		n.queryCount.Add(1)
	} else {
		n.probeCount.Add(1)
	}
	sleepOrCancel(request.Context(), max(time.Until(behavior.stallUntil), 0)+behavior.delay)
	if behavior.isSlow {
		writer.Header().Set(model.SlowHeader, "?1")
	}
	if behavior.isUnready && request.URL.Path == "/readyz" {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	if !isQuery {
		return
	}
	start := time.Now()
	sleepOrCancel(request.Context(), behavior.queryTime)
	n.workTime.Add(int64(time.Since(start)))
	if behavior.refusal != nil {
		httpapi.WriteError(writer, behavior.refusal)
		return
	}
	_, result := resulttest.BuildExample()
	body := client.AppendResult(nil, result, 0)
	_, _ = writer.Write(body[:len(body)/2])
	if behavior.bodyTime > 0 {
		_ = http.NewResponseController(writer).Flush()
		sleepOrCancel(request.Context(), behavior.bodyTime)
		sleepOrCancel(request.Context(), time.Until(n.behavior.Load().stallUntil))
	}
	_, _ = writer.Write(body[len(body)/2:])
}

type fakeCluster struct {
	*client.Analyst
	t     *testing.T
	nodes []*fakeNode
}

func runWithCluster(t *testing.T, behavior nodeBehavior, test func(t *testing.T, cluster *fakeCluster)) {
	runWithNodes(t, 3, behavior, test)
}

func runWithNodes(t *testing.T, nodeCount int, behavior nodeBehavior, test func(t *testing.T, cluster *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{t: t, nodes: make([]*fakeNode, nodeCount)}
		var addresses []string
		for index := range cluster.nodes {
			node := &fakeNode{connections: make(chan net.Conn, 4096)}
			node.behavior.Store(&behavior)
			server := &http.Server{Handler: node}
			go func() { _ = server.Serve(node) }()
			defer server.Close()
			cluster.nodes[index], addresses = node, append(addresses, fmt.Sprint("http://", index))
		}
		cluster.Analyst = client.NewAnalyst(addresses, "token", client.WithDialer(cluster.dial))
		test(t, cluster)
		cluster.Close()
		synctest.Wait()
	})
}

func (c *fakeCluster) dial(_ context.Context, _, address string) (net.Conn, error) {
	node := c.nodes[address[0]-'0']
	if node.behavior.Load().isKilled {
		return nil, errors.New("connection refused")
	}
	clientEnd, serverEnd := net.Pipe()
	node.connections <- serverEnd
	return clientEnd, nil
}

// runLoad starts queryCount queries, one per interval, and returns the longest latency and the failure count.
func (c *fakeCluster) runLoad(queryCount int, interval time.Duration) (maxLatency time.Duration, failureCount int) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for range queryCount {
		group.Go(func() {
			start := time.Now()
			_, err := c.Query(c.t.Context(), &client.Query{})
			mutex.Lock()
			defer mutex.Unlock()
			maxLatency = max(maxLatency, time.Since(start))
			if err != nil {
				failureCount++
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return maxLatency, failureCount
}

func TestPausedNodeIsHedgedThenAvoidedUntilItResumes(t *testing.T) {
	runWithCluster(t, nodeBehavior{queryTime: time.Millisecond}, func(t *testing.T, cluster *fakeCluster) {
		paused := cluster.nodes[1]
		paused.behavior.Store(&nodeBehavior{stallUntil: time.Now().Add(5 * time.Second)})
		maxLatency, failureCount := cluster.runLoad(800, 5*time.Millisecond)
		if failureCount > 0 || maxLatency > 7*time.Millisecond || paused.queryCount.Load() != 1 {
			t.Errorf("failures %d, max latency %v, queries sent to the paused node %d",
				failureCount, maxLatency, paused.queryCount.Load())
		}
		cluster.runLoad(500, 5*time.Millisecond)
		if count := paused.queryCount.Load(); count < 90 {
			t.Errorf("the resumed node received %d of the last 300 queries", count)
		}
	})
}

// The node stops before a query, between a probe and an answer that is already in flight, or within a body.
func TestPauseAtAnyInstantIsHedged(t *testing.T) {
	for _, bodyTime := range []time.Duration{0, 2 * time.Millisecond} {
		behavior := nodeBehavior{delay: 2500 * time.Microsecond, queryTime: 6 * time.Millisecond, bodyTime: bodyTime}
		for offset := time.Duration(0); offset < 30*time.Millisecond; offset += 700 * time.Microsecond {
			runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
				cluster.runLoad(6, 10*time.Millisecond)
				time.AfterFunc(offset, func() {
					cluster.nodes[1].behavior.Store(&nodeBehavior{stallUntil: time.Now().Add(time.Hour)})
				})
				maxLatency, failureCount := cluster.runLoad(7, 10*time.Millisecond)
				if failureCount > 0 || maxLatency > 30*time.Millisecond {
					t.Errorf("pause at %v, bodyTime %v: failures %d, max latency %v, expected at most 30ms",
						offset, bodyTime, failureCount, maxLatency)
				}
			})
		}
	}
}

func TestPausedNodeIsHedgedAfterOverloadHasUsedTheBudget(t *testing.T) {
	behavior := nodeBehavior{refusal: client.NewError(503, client.CodeOverloaded, "queue is full")}
	runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLoad(101, time.Millisecond)
		for _, node := range cluster.nodes {
			node.behavior.Store(&nodeBehavior{queryTime: time.Millisecond})
		}
		cluster.nodes[1].behavior.Store(&nodeBehavior{stallUntil: time.Now().Add(time.Hour)})
		maxLatency, failureCount := cluster.runLoad(3, time.Millisecond)
		if failureCount > 0 || maxLatency > 30*time.Millisecond {
			t.Errorf("failures %d, max latency %v, expected at most 30ms", failureCount, maxLatency)
		}
	})
}

func TestEarlierSlowProbesDoNotDelayFailover(t *testing.T) {
	runWithCluster(t, nodeBehavior{delay: 200 * time.Millisecond}, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLoad(3, 5*time.Millisecond)
		time.Sleep(time.Second)
		for _, node := range cluster.nodes {
			node.behavior.Store(&nodeBehavior{queryTime: 5 * time.Millisecond})
		}
		cluster.runLoad(300, 5*time.Millisecond)
		cluster.nodes[1].behavior.Store(&nodeBehavior{stallUntil: time.Now().Add(5 * time.Second)})
		maxLatency, failureCount := cluster.runLoad(30, 5*time.Millisecond)
		if failureCount > 0 || maxLatency > 40*time.Millisecond {
			t.Errorf("failures %d, max latency %v, expected at most 40ms", failureCount, maxLatency)
		}
	})
}

func TestKilledNodesAddNoLatency(t *testing.T) {
	runWithCluster(t, nodeBehavior{isKilled: true}, func(t *testing.T, cluster *fakeCluster) {
		if _, err := cluster.Query(t.Context(), &client.Query{}); err == nil {
			t.Fatal("a query succeeded with every node killed")
		}
		cluster.nodes[2].behavior.Store(&nodeBehavior{})
		if maxLatency, failureCount := cluster.runLoad(100, 5*time.Millisecond); failureCount > 0 || maxLatency > 0 {
			t.Errorf("failures %d, max latency %v", failureCount, maxLatency)
		}
	})
}

func TestSlowQueriesAreNotDuplicated(t *testing.T) {
	for name, behavior := range map[string]nodeBehavior{
		"long queries":         {queryTime: 800 * time.Millisecond},
		"every node is slow":   {delay: 40 * time.Millisecond},
		"distant and long too": {delay: 150 * time.Millisecond, queryTime: 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
				_, failureCount := cluster.runLoad(300, 7*time.Millisecond)
				limit := uint64(300)
				if behavior.delay > 0 {
					limit += 32 + 300/10 // The retry budget, which a client spends before it knows the round trip.
				}
				t.Logf("%d requests for 300 queries", cluster.GetRequestCount())
				if failureCount > 0 || cluster.GetRequestCount() > limit {
					t.Errorf("failures %d, requests %d, expected at most %d", failureCount, cluster.GetRequestCount(), limit)
				}
			})
		})
	}
}

func TestOtherNodesAreNotProbedWhileProbesAreOnTime(t *testing.T) {
	behavior := nodeBehavior{delay: 2500 * time.Microsecond, queryTime: 7500 * time.Microsecond}
	runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
		cluster.runLoad(100, 30*time.Millisecond)
		var probeCount int64
		for _, node := range cluster.nodes {
			probeCount += node.probeCount.Load()
		}
		if probeCount > 220 {
			t.Errorf("%d probes for 100 queries of four round trips, expected at most 220", probeCount)
		}
	})
}

func TestHedgeIsCancelledWhenFirstNodeResponds(t *testing.T) {
	runWithCluster(t, nodeBehavior{queryTime: time.Second}, func(t *testing.T, cluster *fakeCluster) {
		stallUntil := time.Now().Add(20 * time.Millisecond)
		cluster.nodes[1].behavior.Store(&nodeBehavior{queryTime: time.Second, stallUntil: stallUntil})
		cluster.runLoad(1, 0)
		synctest.Wait()
		duplicateWork := time.Duration(cluster.nodes[0].workTime.Load() + cluster.nodes[2].workTime.Load())
		if cluster.GetRequestCount() != 2 || duplicateWork > 20*time.Millisecond {
			t.Errorf("requests %d, duplicate work %v after a stall of 20ms", cluster.GetRequestCount(), duplicateWork)
		}
	})
}

func TestOverloadRetriesStayWithinBudget(t *testing.T) {
	behavior := nodeBehavior{refusal: client.NewError(503, client.CodeOverloaded, "queue is full")}
	runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
		_, failureCount := cluster.runLoad(1000, time.Millisecond)
		if failureCount != 1000 || cluster.GetRequestCount() > 1000+32+100 {
			t.Errorf("failures %d, requests %d", failureCount, cluster.GetRequestCount())
		}
	})
}

func TestNodeWithoutQuorumIsAvoided(t *testing.T) {
	runWithCluster(t, nodeBehavior{}, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[1].behavior.Store(&nodeBehavior{refusal: client.NewError(503, client.CodeUnavailable, "no quorum")})
		_, failureCount := cluster.runLoad(100, 5*time.Millisecond)
		if failureCount > 0 || cluster.nodes[1].queryCount.Load() != 1 {
			t.Errorf("failures %d, queries sent to the isolated node %d", failureCount, cluster.nodes[1].queryCount.Load())
		}
	})
}

func TestRefusalIsReturnedWhileOtherNodesArePaused(t *testing.T) {
	runWithCluster(t, nodeBehavior{stallUntil: time.Now().Add(time.Hour)}, func(t *testing.T, cluster *fakeCluster) {
		refusal := client.NewError(503, client.CodeUnavailable, "no quorum")
		cluster.nodes[0].behavior.Store(&nodeBehavior{queryTime: time.Second, refusal: refusal})
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			_, err := cluster.Query(ctx, &client.Query{})
			cancel()
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != client.CodeUnavailable {
				t.Fatalf("error = %v, expected the live node's refusal", err)
			}
		}
	})
}

func TestInvalidQueryIsNotRetried(t *testing.T) {
	behavior := nodeBehavior{refusal: client.NewError(400, client.CodeInvalid, "unknown store")}
	runWithCluster(t, behavior, func(t *testing.T, cluster *fakeCluster) {
		_, err := cluster.Query(t.Context(), &client.Query{})
		refusal, ok := errors.AsType[*client.Error](err)
		if !ok || refusal.Status != 400 || refusal.Message != "unknown store" || cluster.GetRequestCount() != 1 {
			t.Errorf("error = %v after %d requests", err, cluster.GetRequestCount())
		}
	})
}
