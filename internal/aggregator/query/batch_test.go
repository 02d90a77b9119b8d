package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

func (c *testCluster) executeBatch(nodeIndex int, knownTag uint64, queries ...model.Query) *Batch {
	c.t.Helper()
	node := c.nodes[nodeIndex]
	batch, err := node.ExecuteBatch(c.t.Context(), node.admitRequest(), queries, knownTag)
	if err != nil {
		c.t.Fatal(err)
	}
	return batch
}

// setSales replaces the sales of a store of newLoadedCluster.
func (c *testCluster) setSales(code chain.StoreCode, salesCents int64) {
	cells := map[cell.Key]cell.Values{c.buildKey("2027-01-07", 9, "milk"): buildSale(salesCents)}
	c.publish(code, buildSummary(c.t, "2027-02-01T00:00:00Z"), cells)
}

// buildHeatMapQueries returns the total, the two smallest stores, and those stores by hour.
func buildHeatMapQueries(total *model.Query) []model.Query {
	ranking, grid := *total, *total
	ranking.GroupBy, ranking.OrderBy, ranking.Limit = []string{"store"}, "sales_cents", 2
	grid.GroupBy, grid.StoresOf = []string{"store", "hour_of_day"}, new(1)
	return []model.Query{*total, ranking, grid}
}

func TestBatchConfirmsItsCutsOnce(t *testing.T) {
	c, query := newLoadedCluster(t, 1)
	const staleTag = 1
	batch := c.executeBatch(0, staleTag, buildHeatMapQueries(query)...)
	assertRows(t, batch.Results[0], "[11111]")
	assertRows(t, batch.Results[2], "[S0 9 1]", "[S1 9 10]")
	assertEqual(t, batch.Results[2].GetTotal("sales_cents"), 11)
	assertEqual(t, fmt.Sprint(batch.Stores, batch.Versions), "[31] [1 1 1 1 1]")
	assertEqual(t, c.nodes[0].confirmationCount.Load(), 1)
}

// interceptingNode calls onLaterRound before each sub-query that follows an earlier round.
type interceptingNode struct {
	*testNode
	onLaterRound func()
}

func (n *interceptingNode) CallPeer(ctx context.Context, id string, encoded []byte) ([]byte, error) {
	if request := (&querypb.Request{}); decodeMessage(encoded, request) == nil && request.IsFollowUp {
		n.onLaterRound()
	}
	return n.testNode.CallPeer(ctx, id, encoded)
}

func TestBatchIsOneSnapshotWhenAStoreChangesBetweenRounds(t *testing.T) {
	for isCutReleased, expectedSales := range map[bool]int{false: 10, true: 20} {
		c, query := newLoadedCluster(t, 5)
		c.nodes[0].Coordinator = c.newCoordinator(&interceptingNode{c.nodes[0], sync.OnceFunc(func() {
			c.setSales(1, 20)
			c.sealCuts()
			if isCutReleased {
				c.releaseOldCuts()
			}
		})})
		batch := c.executeBatch(0, 0, buildHeatMapQueries(query)...)
		assertRows(t, batch.Results[0], fmt.Sprintf("[%d]", 11101+expectedSales))
		assertRows(t, batch.Results[2], "[S0 9 1]", fmt.Sprintf("[S1 9 %d]", expectedSales))
		assertEqual(t, int(batch.Versions[1]), expectedSales/10)
	}
}

func TestLongScanKeepsItsCutsForTheNextRound(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	c.nodes[0].Coordinator = c.newCoordinator(&interceptingNode{c.nodes[0], sync.OnceFunc(func() {
		c.setSales(1, 20)
		c.sealCuts()
		c.releaseOldCuts()
	})})
	for _, node := range c.nodes {
		node.longScanCost = 4 * time.Nanosecond
	}
	assertRows(t, c.executeBatch(0, 0, buildHeatMapQueries(query)...).Results[2], "[S0 9 1]", "[S1 9 10]")
}

func TestTagChangesWithAnythingThatTheAnswerDependsOn(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	query.AllowPartial = true
	tag := c.executeBatch(0, 0, *query).Tag
	for index, change := range []func(){
		func() { c.setSales(1, 20) },
		func() { query.To = "2027-02-01" },
		func() { c.now = parseJanuaryTime(t, "31 10:00").AddDate(0, 0, 1) }, // Every store is then behind.
		func() { query.GroupBy = []string{"day"} },
		func() {
			for _, node := range c.nodes {
				node.unavailable.Store(chain.StoreCode(2), nil)
			}
		},
	} {
		for nodeIndex := range c.nodes {
			assertEqual(t, c.executeBatch(nodeIndex, tag, *query).IsUnchanged, true)
		}
		change()
		batch := c.executeBatch(0, tag, *query)
		if batch.IsUnchanged {
			t.Fatalf("change %d left the batch unchanged", index)
		}
		assertEqual(t, formatTotals(batch.Results[0]), formatTotals(c.execute(0, query)))
		tag = batch.Tag
	}
}

func TestErrorOfOneQueryLeavesTheOthersAnswered(t *testing.T) {
	c, query := newLoadedCluster(t, 5)
	queries := append(buildHeatMapQueries(query), *query, *query)
	queries[2].Filter.Store, queries[3].GroupBy, queries[4].StoresOf = []string{"S4"}, []string{"aisle"}, new(0)
	batch := c.executeBatch(0, 0, queries...)
	assertRows(t, batch.Results[0], "[11111]")
	assertRows(t, batch.Results[2])
	assertRefusal(t, batch.Errors[3], 400, client.CodeInvalid, "aisle")
	assertRefusal(t, batch.Errors[4], 400, client.CodeInvalid, "groups by store")
	_, err := c.nodes[0].Execute(t.Context(), &queries[2])
	assertRefusal(t, err, 400, client.CodeInvalid, "earlier query of a batch")
}
