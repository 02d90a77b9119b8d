package client_test

import (
	"testing"

	"github.com/storesum/storesum/client"
)

func TestFailoverPassesEveryNodeOfACutOffSite(t *testing.T) {
	cutOff := nodeBehavior{refusal: client.NewError(503, client.CodeUnavailable, "no quorum"), isUnready: true}
	runWithNodes(t, 9, cutOff, func(t *testing.T, cluster *fakeCluster) {
		cluster.nodes[7].behavior.Store(&nodeBehavior{})
		if _, err := cluster.Query(t.Context(), &client.Query{}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFailoverEndsAtTheThirdRefusalOfReadyNodes(t *testing.T) {
	behavior := nodeBehavior{refusal: client.NewError(503, client.CodeUnavailable, "a shard has no quorum")}
	runWithNodes(t, 9, behavior, func(t *testing.T, cluster *fakeCluster) {
		if _, err := cluster.Query(t.Context(), &client.Query{}); err == nil || cluster.GetRequestCount() != 3 {
			t.Fatalf("the error is %v after %d requests, expected a refusal after 3", err, cluster.GetRequestCount())
		}
	})
}
