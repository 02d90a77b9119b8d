package query

import (
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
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

func TestSlowBatchIsRepeatedAfterItsCutIsReleased(t *testing.T) {
	t.Parallel()
	c, query := newLoadedCluster(t, 5)
	c.nodes[0].Coordinator = c.newCoordinator(&interceptingNode{c.nodes[0], sync.OnceFunc(func() {
		time.Sleep(waitTimeout)
		c.setSales(1, 20)
		c.sealCuts()
		c.releaseOldCuts()
	})})
	assertRows(t, c.executeBatch(0, 0, buildHeatMapQueries(query)...).Results[2], "[S0 9 1]", "[S1 9 20]")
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
