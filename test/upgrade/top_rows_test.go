package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startFoldingStores starts 12 stores under binary, with one replica for each shard. A later store sells a little more
// milk on 2026-06-01, and has far more folded sales.
func startFoldingStores(t *testing.T, binary string) *localcluster.Cluster {
	const slowCategoryCount = 10
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "food"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "food"}}, ReplicationFactor: 1,
	}
	for index := range slowCategoryCount {
		file.Categories = append(file.Categories, chainfile.FileCategory{ID: fmt.Sprint("slow", index), Department: "food"})
	}
	for index := range 12 {
		store := chainfile.FileStore{ID: fmt.Sprintf("S%02d", index), Region: "north", TimeZone: "UTC", Opened: "2026-06-01"}
		file.Stores = append(file.Stores, store)
	}
	saleTime := time.Date(2026, time.June, 1, 10, 10, 0, 0, time.UTC)
	options := localcluster.Options{Binary: binary, Chain: file, AggregatorCount: 3, ManualClock: saleTime}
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

// listTopStores returns the stores by descending lower bound of their milk sales.
func listTopStores(t *testing.T, address, token string, limit int) (stores []string, err error) {
	endpoint := client.NewEndpoint(address, token)
	defer endpoint.Close()
	query := client.Query{
		From: "2026-06-01", To: "2026-06-01", Filter: client.Filter{Category: []string{"milk"}},
		GroupBy: []string{"store"}, Columns: []string{"sales_cents_low"}, OrderBy: "-sales_cents_low", Limit: limit,
	}
	var reply struct{ Rows []struct{ Store string } }
	err = endpoint.Call(t.Context(), http.MethodPost, "/v1/query", query, &reply)
	for _, row := range reply.Rows {
		stores = append(stores, row.Store)
	}
	return stores, err
}

// A peer prunes its rows by its own bounds, which are narrower in the fourth release. No shard needs a peer's vote, so
// only the refusal of sub-queries keeps the sums of the two releases apart.
func TestTopRowsByABoundAreRightBesideTheFourthRelease(t *testing.T) {
	cluster := startFoldingStores(t, buildRelease(t, clustertest.FourthCommit).binary)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	upgradeAggregators := func(aggregators ...*localcluster.Aggregator) {
		for _, aggregator := range aggregators {
			requireNoError(t, aggregator.Stop())
			aggregator.Binary = clustertest.GetBinary(t)
			requireNoError(t, aggregator.Start())
		}
		for _, aggregator := range aggregators {
			requireNoError(t, aggregator.WaitUntilReady(ctx))
		}
	}

	older := cluster.Aggregators[0]
	upgradeAggregators(cluster.Aggregators[1:]...)
	for _, aggregator := range cluster.Aggregators {
		top, err := listTopStores(t, aggregator.HTTPAddress, cluster.AnalystToken, 3)
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != client.CodeUnavailable {
			t.Errorf("%s lists %v with error %v, expected the code unavailable", aggregator.ID, top, err)
		}
	}
	requireNoError(t, localcluster.WaitUntil(ctx, func() error {
		log, err := os.ReadFile(cluster.Aggregators[1].LogPath)
		if !t.Failed() && !strings.Contains(string(log), "upgrade aggregator "+older.ID) {
			return errors.Join(err, errors.New("the log has no refusal of "+older.ID))
		}
		return nil
	}))

	upgradeAggregators(older)
	for _, aggregator := range cluster.Aggregators {
		var all, top []string
		requireNoError(t, localcluster.WaitUntil(ctx, func() (err error) {
			all, err = listTopStores(t, aggregator.HTTPAddress, cluster.AnalystToken, 0)
			if err == nil {
				top, err = listTopStores(t, aggregator.HTTPAddress, cluster.AnalystToken, 3)
			}
			return err
		}))
		if !slices.Equal(top, all[:3]) {
			t.Errorf("the top rows of %s are %v, expected %v", aggregator.ID, top, all[:3])
		}
	}
}
