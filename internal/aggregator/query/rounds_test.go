package query

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// A node without a quorum may have missed the revision that gives the filter some stores.
func TestEmptySelectionNeedsAQuorum(t *testing.T) {
	c := newSmallCluster(
		t,
		1,
		func(file *chainfile.File) { file.Regions = append(file.Regions, chain.Named{ID: "south"}) },
	)
	query := &model.Query{From: laterDay, To: laterDay, Filter: model.Filter{Region: []string{"south"}}}
	c.nodes[0].unavailable.Store(chain.StoreCode(0), nil)
	assertRows(t, c.execute(0, query))
	c.nodes[0].isRecovering.Store(true)
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeUnavailable, "quorum")
}

func TestSlowBatchIsRepeatedAfterItsSnapshotIsLost(t *testing.T) {
	t.Parallel()
	c, query := newLoadedCluster(t, 5)
	c.nodes[0].Coordinator = c.newCoordinator(&interceptingNode{c.nodes[0], sync.OnceFunc(func() {
		time.Sleep(waitTimeout)
		c.setSales(1, 20)
		for _, node := range c.nodes {
			node.AdvanceSums()
			node.getRevision().pinnedSnapshots.Clear()
		}
	})})
	assertRows(t, c.executeBatch(0, 0, buildHeatMapQueries(query)...).Results[2], "[S0 9 1]", "[S1 9 20]")
}

// earlierReleaseNode removes from its sub-queries what a node from before protocol version 1 does not send.
type earlierReleaseNode struct {
	*testNode
	// isCoordinatorEarlier is false if the peers are the earlier ones.
	isCoordinatorEarlier bool
}

func (n *earlierReleaseNode) CallPeer(ctx context.Context, id string, encoded []byte) ([]byte, error) {
	if request := (&querypb.Request{}); n.isCoordinatorEarlier && decodeMessage(encoded, request) == nil {
		clearField(request, "pairing_version")
		encoded, _ = encodeMessage(request)
	}
	encoded, err := n.testNode.CallPeer(ctx, id, encoded)
	if response := (&querypb.Response{}); !n.isCoordinatorEarlier && decodeMessage(encoded, response) == nil {
		clearField(response, "pairing_version")
		encoded, _ = encodeMessage(response)
	}
	return encoded, err
}

func TestComparisonDoesNotMixTheRulesOfTwoReleases(t *testing.T) {
	for _, isCoordinatorEarlier := range []bool{false, true} {
		c := newSmallCluster(t, 5, func(file *chainfile.File) {
			file.Closures = []chainfile.FileClosure{{From: earlierDay, Stores: []string{"S1"}}}
		})
		c.now = parseJanuaryTime(t, "20 12:00")
		c.publishPair(2, buildRecordedSummary(t, afterClose), 100, 110)
		c.nodes[0].Coordinator = c.newCoordinator(&earlierReleaseNode{c.nodes[0], isCoordinatorEarlier})
		query := buildComparison("sales_cents_total_change")
		query.Filter.Store = []string{"S1", "S2"}
		_, err := c.nodes[0].Execute(t.Context(), query)
		assertRefusal(t, err, 503, client.CodeUnavailable, "retry")
	}
}

func clearField(message proto.Message, name protoreflect.Name) {
	if field := message.ProtoReflect().Descriptor().Fields().ByName(name); field != nil {
		message.ProtoReflect().Clear(field)
	}
}

func TestEmptySelectionBesideAPartialQueryNeedsAQuorum(t *testing.T) {
	c := newSmallCluster(
		t,
		1,
		func(file *chainfile.File) { file.Regions = append(file.Regions, chain.Named{ID: "south"}) },
	)
	queries := []model.Query{
		{From: laterDay, To: laterDay, AllowPartial: true, Filter: model.Filter{Store: []string{"S0"}}},
		{From: laterDay, To: laterDay, Filter: model.Filter{Region: []string{"south"}}},
	}
	node := c.nodes[0]
	node.unavailable.Store(chain.StoreCode(0), nil)
	assertRows(t, c.executeBatch(0, 0, queries...).Results[1])
	node.isRecovering.Store(true)
	_, err := node.ExecuteBatch(t.Context(), node.admitRequest(), queries, 0)
	assertRefusal(t, err, 503, client.CodeUnavailable, "quorum")
}
