package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startFoldingStores starts 12 stores under binary, on two disjoint sets of replicas. A later store sells a little more
// milk on 2026-06-01, and has far more folded sales.
func startFoldingStores(t *testing.T, binary string) *localcluster.Cluster {
	const slowCategoryCount = 10
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "food"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "food"}},
	}
	for index := range slowCategoryCount {
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: fmt.Sprint("slow", index), Department: "food"})
	}
	for index := range 12 {
		store := chainfile.FileStore{ID: fmt.Sprintf("S%02d", index), Region: "north", TimeZone: "UTC", Opened: "2026-06-01"}
		file.Stores = append(file.Stores, store)
	}
	saleTime := time.Date(2026, time.June, 1, 10, 10, 0, 0, time.UTC)
	options := localcluster.Options{Binary: binary, Chain: file, AggregatorCount: 6, ManualClock: saleTime}
	cluster := clustertest.Start(t, options)
	for storeIndex, gateway := range cluster.Gateways {
		var sales []client.Transaction
		for index := range 4 * slowCategoryCount {
			id, line := fmt.Sprint(index), client.Line{Category: "milk", Units: 1, AmountCents: int64(1000 + storeIndex)}
			if index%2 == 1 {
				line.Category, line.AmountCents = fmt.Sprint("slow", index/4), int64(100+50*storeIndex)
			}
			sales = append(sales,
				client.Transaction{ID: id, Type: client.TypeSale, Time: saleTime, Shopper: id, Lines: []client.Line{line}})
		}
		_, err := gateway.Client.SendTransactions(t.Context(), sales)
		requireNoError(t, err)
		version, err := gateway.SetClock(t.Context(), saleTime.Add(21*time.Hour))
		requireNoError(t, err)
		requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), version))
	}
	return cluster
}

// A peer of the fourth release prunes its rows by narrower bounds than the coordinator's. A refusal is correct too.
func TestTopRowsByABoundAreRightBesideTheFourthRelease(t *testing.T) {
	if knownbug.ExpectFailure(t, `the top rows are \[.*\], expected`) {
		return
	}
	cluster := startFoldingStores(t, buildRelease(t, clustertest.FourthCommit).binary)
	upgraded := cluster.Aggregators[0]
	requireNoError(t, upgraded.Stop())
	upgraded.Binary = clustertest.GetBinary(t)
	requireNoError(t, upgraded.Restart(t.Context()))
	requireNoError(t, upgraded.WaitUntilReady(t.Context()))
	endpoint := client.NewEndpoint(upgraded.HTTPAddress, cluster.AnalystToken)
	defer endpoint.Close()
	listStores := func(limit int) (stores []string) {
		query := client.Query{
			From: "2026-06-01", To: "2026-06-01", Filter: client.Filter{Category: []string{"milk"}},
			GroupBy: []string{"store"}, Columns: []string{"sales_cents_low"}, OrderBy: "-sales_cents_low", Limit: limit,
		}
		var reply struct{ Rows []struct{ Store string } }
		if err := endpoint.Call(t.Context(), http.MethodPost, "/v1/query", query, &reply); err != nil {
			t.Logf("the query with limit %d is refused: %v", limit, err)
		}
		for _, row := range reply.Rows {
			stores = append(stores, row.Store)
		}
		return stores
	}
	if all, top := listStores(0), listStores(3); all != nil && top != nil && !slices.Equal(top, all[:3]) {
		t.Errorf("the top rows are %v, expected %v", top, all[:3])
	}
}
