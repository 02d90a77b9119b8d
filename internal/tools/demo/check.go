package demo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/oracle"
)

// convergenceTimeout bounds the wait for all replicas to reach the gateways' versions.
const convergenceTimeout = 3 * time.Minute

// CheckReport holds the chain's totals according to each source.
type CheckReport struct {
	Oracle oracle.Totals
	// Replicas holds each aggregator's own totals, in the order of Cluster.Aggregators.
	Replicas []oracle.Totals
}

// Check compares a settled chain with the oracle, store by store: the gateway's recorded and released totals,
// each aggregator's own state once it has the gateway's version, and a query through each aggregator.
// Every aggregator must hold every shard.
func (r *Replay) Check(ctx context.Context) (CheckReport, error) {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	var report CheckReport
	expected := make(expectedStores, len(r.Stores))
	for _, store := range r.Stores {
		expected[store.ID] = &expectedStore{}
	}
	err := forEachStore(ctx, r.Stores, func(ctx context.Context, store *Store) error {
		return checkGateway(ctx, store, expected[store.ID])
	})
	if err != nil {
		return report, err
	}
	for _, store := range expected {
		report.Oracle.Add(store.totals)
	}
	for _, aggregator := range r.Cluster.Aggregators {
		totals, err := r.checkReplica(ctx, aggregator, expected)
		if err == nil {
			err = r.checkQuery(ctx, aggregator, expected)
		}
		if err != nil {
			return report, fmt.Errorf("%s: %w", aggregator.ID, err)
		}
		report.Replicas = append(report.Replicas, totals)
	}
	return report, nil
}

// expectedStores is indexed by store id.
type expectedStores map[string]*expectedStore

type expectedStore struct {
	version uint64
	totals  oracle.Totals
	days    map[string]oracle.Totals
}

func checkGateway(ctx context.Context, store *Store, expected *expectedStore) error {
	actual, err := store.Gateway.Client.GetTotals(ctx)
	if err != nil {
		return fmt.Errorf("gateway %s: %w", store.ID, err)
	}
	*expected = expectedStore{version: actual.Version, totals: store.Oracle.SumTotals(), days: store.Oracle.SumDays()}
	if oracle.Totals(actual.Recorded) != expected.totals || actual.Released != actual.Recorded {
		return fmt.Errorf("gateway %s recorded %+v and released %+v, but the oracle has %+v",
			store.ID, actual.Recorded, actual.Released, expected.totals)
	}
	return nil
}

func (r *Replay) checkReplica(
	ctx context.Context, aggregator *localcluster.Aggregator, expected expectedStores,
) (sum oracle.Totals, err error) {
	endpoint := client.NewEndpoint(aggregator.HTTPAddress, r.Cluster.AnalystToken)
	defer endpoint.Close()
	var actual map[string]client.StoreTotals
	err = localcluster.WaitUntil(ctx, func() error {
		reply, err := endpoint.GetReplicaTotals(ctx)
		if err != nil {
			return err
		}
		actual = map[string]client.StoreTotals{}
		for _, store := range reply.Stores {
			actual[store.Store] = store
		}
		for id, store := range expected {
			if actual[id].Version < store.version {
				return fmt.Errorf("store %s is at version %d, expected %d", id, actual[id].Version, store.version)
			}
		}
		return nil
	})
	if err != nil {
		return sum, err
	}
	for id, store := range expected {
		totals := oracle.Totals(actual[id].Totals)
		if totals != store.totals {
			return sum, fmt.Errorf("store %s has %+v, but the oracle has %+v", id, totals, store.totals)
		}
		sum.Add(totals)
	}
	return sum, nil
}

// checkQuery requires exact store totals, and exact days in each store that is not listed as posted late.
func (r *Replay) checkQuery(ctx context.Context, aggregator *localcluster.Aggregator, expected expectedStores) error {
	if err := aggregator.WaitUntilReady(ctx); err != nil {
		return err
	}
	analyst := client.NewAnalyst([]string{aggregator.HTTPAddress}, r.Cluster.AnalystToken)
	defer analyst.Close()
	query := r.BuildQuery(client.DimensionStore, client.DimensionDay)
	query.MinVersions = map[string]uint64{} // A replica shows a cut just before queries do.
	for id, store := range expected {
		query.MinVersions[id] = store.version
	}
	result, err := analyst.Query(ctx, query)
	if err != nil {
		return err
	}
	actual, postedLate := map[string]oracle.Totals{}, result.ListStoreIDs(result.Coverage.PostedLate)
	for row := range result.IterateRows() {
		id, _ := row.GetLabel(client.DimensionStore)
		totals, sum := ReadTotals(row), actual[id]
		sum.Add(totals)
		actual[id] = sum
		day, _ := row.GetLabel(client.DimensionDay)
		if expected := expected[id].days[day]; totals != expected && !slices.Contains(postedLate, id) {
			return fmt.Errorf("a query gives store %s %+v on %s, but the oracle has %+v", id, totals, day, expected)
		}
	}
	for id, store := range expected {
		if actual[id] != store.totals {
			return fmt.Errorf("a query gives store %s %+v, but the oracle has %+v", id, actual[id], store.totals)
		}
	}
	return nil
}

// BuildQuery returns a query that covers the whole replay in every time zone.
func (r *Replay) BuildQuery(groupBy ...string) *client.Query {
	return &client.Query{
		From:    r.Start.UTC().AddDate(0, 0, -1).Format(time.DateOnly),
		To:      r.Now.UTC().AddDate(0, 0, 1).Format(time.DateOnly),
		GroupBy: groupBy,
	}
}

// ReadTotals returns the five standard measures of a query row.
func ReadTotals(row client.Row) oracle.Totals {
	return oracle.Totals{
		SalesCents:  row.GetValue(client.MeasureSalesCents),
		Units:       row.GetValue(client.MeasureUnits),
		RefundCents: row.GetValue(client.MeasureRefundCents),
		RefundUnits: row.GetValue(client.MeasureRefundUnits),
		Footfall:    row.GetValue(client.MeasureFootfall),
	}
}
