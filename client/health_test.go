package client_test

import (
	"testing"
	"time"
)

func TestSlowNodeIsAvoidedUntilItRecovers(t *testing.T) {
	healthy := nodeBehavior{queryTime: time.Millisecond}
	runWithCluster(t, healthy, func(t *testing.T, cluster *fakeCluster) {
		slow := cluster.nodes[1]
		slow.behavior.Store(&nodeBehavior{queryTime: time.Second, isSlow: true})
		maxLatency, failureCount := cluster.runLoad(300, 10*time.Millisecond)
		if failureCount > 0 || maxLatency > 7*time.Millisecond || slow.queryCount.Load() != 1 {
			t.Errorf("failures %d, max latency %v, queries sent to the slow node %d",
				failureCount, maxLatency, slow.queryCount.Load())
		}
		slow.behavior.Store(&healthy)
		cluster.runLoad(300, 10*time.Millisecond)
		if count := slow.queryCount.Load(); count < 90 {
			t.Errorf("the recovered node received %d of 300 queries", count)
		}
	})
}

func TestSlowNodeSharesAnOverload(t *testing.T) {
	runWithCluster(t, nodeBehavior{queryTime: 200 * time.Millisecond}, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[1].behavior.Store(&nodeBehavior{queryTime: 200 * time.Millisecond, isSlow: true})
		cluster.runLoad(600, time.Millisecond)
		if count := cluster.nodes[1].queryCount.Load(); count < 150 || cluster.GetRequestCount() > 605 {
			t.Errorf("the slow node received %d of %d requests for 600 queries", count, cluster.GetRequestCount())
		}
	})
}
