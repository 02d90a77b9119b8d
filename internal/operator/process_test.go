package operator

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// processFixture is a chain of real processes. salesCents is the sum of the sales that its gateways have accepted.
type processFixture struct {
	*localcluster.Cluster
	t                      *testing.T
	ctx                    context.Context
	batchCount, salesCents atomic.Int64
}

func startProcesses(t *testing.T) *processFixture {
	return startProcessesOf(t, clustertest.GetBinary(t))
}

func startProcessesOf(t *testing.T, binary string) *processFixture {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}, {ID: "south"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	for index := range 4 {
		file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"})
	}
	cluster := clustertest.Start(t, localcluster.Options{Chain: file, Binary: binary})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return &processFixture{Cluster: cluster, t: t, ctx: ctx}
}

// sellBatch records one sale by each of 12 shoppers in every store, and waits until a quorum has them.
func (p *processFixture) sellBatch() error { return p.sellBatchAt(time.Now()) }

func (p *processFixture) sellBatchAt(instant time.Time) error {
	batch := p.batchCount.Add(1)
	var sales []client.Transaction
	for shopper := range 12 {
		sales = append(sales, client.Transaction{
			ID: fmt.Sprint(batch, "-", shopper), Type: "sale", Time: instant, Shopper: fmt.Sprint(shopper),
			Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 100}},
		})
	}
	for _, gateway := range p.Gateways {
		report, err := gateway.Client.SendTransactions(p.ctx, sales)
		if err != nil {
			return err
		}
		p.salesCents.Add(100 * int64(report.Accepted))
		if _, err := gateway.Settle(p.ctx); err != nil {
			return fmt.Errorf("settle %s: %w", gateway.ID, err)
		}
	}
	return nil
}

func (p *processFixture) querySales(aggregator *localcluster.Aggregator, filter client.Filter) (int64, error) {
	analyst := client.NewAnalyst([]string{aggregator.HTTPAddress}, p.AnalystToken)
	defer analyst.Close()
	result, err := analyst.Query(p.ctx, &client.Query{From: formatPastDay(2), To: formatPastDay(-2), Filter: filter})
	if err != nil {
		return 0, err
	}
	return result.GetTotal("sales_cents"), nil
}

// expectSales retries a refused query, but the first answer of each listed aggregator must be exact.
func (p *processFixture) expectSales(filter client.Filter, expected int64) {
	p.t.Helper()
	for _, aggregator := range p.Aggregators {
		var actual int64
		requireNoError(p.t, localcluster.WaitUntil(p.ctx, func() (err error) {
			actual, err = p.querySales(aggregator, filter)
			return err
		}))
		if actual != expected {
			p.t.Fatalf("%s reports %d cents, expected %d", aggregator.ID, actual, expected)
		}
	}
}

func (p *processFixture) writeChainFile() (path string) {
	p.t.Helper()
	data, err := yaml.Marshal(p.Chain)
	requireNoError(p.t, err)
	requireNoError(p.t, os.WriteFile(p.ChainPath, data, 0o600))
	return p.ChainPath
}

func (p *processFixture) runProcedure(procedure func(*Operator) error) {
	p.t.Helper()
	p.writeChainFile()
	o, err := Open(p.BundleDirectory, p.t.Output())
	requireNoError(p.t, err)
	defer o.Close()
	requireNoError(p.t, procedure(o))
}

// runUnderLoad runs procedure while stores sell and an analyst checks that no answer loses an acknowledged sale.
func (p *processFixture) runUnderLoad(procedure func(*Operator) error) {
	p.t.Helper()
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for round := 0; !isDone.Load(); round++ {
			if err := p.sellBatch(); err != nil {
				p.t.Error(err)
				return
			}
			aggregator := p.Aggregators[round%len(p.Aggregators)]
			if actual, err := p.querySales(aggregator, client.Filter{}); err == nil && actual != p.salesCents.Load() {
				p.t.Errorf("during the move %s reports %d cents, expected %d", aggregator.ID, actual, p.salesCents.Load())
			}
		}
	})
	func() {
		defer group.Wait()
		defer isDone.Store(true)
		p.runProcedure(procedure)
	}()
	p.expectSales(client.Filter{}, p.salesCents.Load())
}

func (p *processFixture) startAggregators(ids ...string) {
	firstNew := len(p.Aggregators)
	for _, id := range ids {
		_, err := p.AddAggregator(chainfile.FileAggregator{ID: id})
		requireNoError(p.t, err)
	}
	requireNoError(p.t, p.ApplyChain(p.ctx))
	for _, aggregator := range p.Aggregators[firstNew:] {
		requireNoError(p.t, aggregator.Start())
	}
}

// unlistAggregator deletes the oldest aggregator from the chain file, and leaves it running until the test ends.
func (p *processFixture) unlistAggregator() *localcluster.Aggregator {
	oldest := p.Aggregators[0]
	p.t.Cleanup(oldest.Kill)
	p.Aggregators, p.Chain.Aggregators = slices.Clone(p.Aggregators[1:]), p.Chain.Aggregators[1:]
	return oldest
}

func TestMembershipChangesUnderLoad(t *testing.T) {
	p := startProcesses(t)
	requireNoError(t, p.sellBatch())

	lost := p.unlistAggregator()
	requireNoError(t, lost.Wipe())
	p.startAggregators("new-0")
	p.runUnderLoad(func(o *Operator) error { return o.ReplaceAggregator(p.ctx, p.ChainPath, lost.ID, "new-0", true) })

	addedIDs := []string{"new-1", "new-2", "new-3"}
	p.startAggregators(addedIDs...)
	p.runUnderLoad(func(o *Operator) error {
		return o.Rebalance(p.ctx, p.ChainPath, MembershipChange{AddedIDs: addedIDs})
	})

	first, second := p.unlistAggregator(), p.unlistAggregator()
	p.runUnderLoad(func(o *Operator) error {
		return o.Rebalance(p.ctx, p.ChainPath, MembershipChange{RemovedIDs: []string{first.ID, second.ID}})
	})
	first.Kill()
	second.Kill()
	requireNoError(t, p.sellBatch())
	p.expectSales(client.Filter{}, p.salesCents.Load())
}

// A load balancer would otherwise drop every node that gains a shard, which can be all of them.
func TestNodeThatReceivesShardsPassesReadiness(t *testing.T) {
	p := startProcesses(t)
	p.startAggregators("new-0")
	p.runProcedure(func(o *Operator) error {
		p.Aggregators[1].Kill() // The copy needs every next replica, so it cannot finish.
		return o.applyFile(p.ctx, p.ChainPath, func(_ *chainfile.File, next *chain.Catalog) error {
			next.Placement.Shards[0].Next = []string{p.Aggregators[1].ID, p.Aggregators[2].ID, "new-0"}
			next.Placement.Number++
			return nil
		})
	})
	endpoint := client.NewAggregator(p.Aggregators[3].HTTPAddress, p.OperatorToken)
	defer endpoint.Close()
	requireNoError(t, localcluster.WaitUntil(p.ctx, func() error {
		var status struct{ Shards []struct{ Ready bool } }
		err := endpoint.Call(p.ctx, http.MethodGet, "/v1/status", nil, &status)
		if err != nil || len(status.Shards) != 1 || status.Shards[0].Ready {
			return fmt.Errorf("status %+v, expected one shard that is not ready: %w", status, err)
		}
		return nil
	}))
	requireNoError(t, p.Aggregators[3].WaitUntilReady(p.ctx))
}

func TestChainEditAndGatewayReplacement(t *testing.T) {
	p := startProcesses(t)
	requireNoError(t, p.sellBatch())
	p.Chain.Stores[0].Region = "south"
	p.Chain.Stores = append(p.Chain.Stores, chainfile.FileStore{ID: "opened", Region: "north", TimeZone: "UTC"})
	p.runProcedure(func(o *Operator) error { return o.Apply(p.ctx, p.ChainPath) })
	opened, err := p.AddGateway("opened")
	requireNoError(t, err)
	requireNoError(t, opened.Restart(p.ctx))
	requireNoError(t, p.sellBatch())
	p.expectSales(client.Filter{Region: []string{"south"}}, 2*1200)
	p.expectSales(client.Filter{}, 9*1200)

	gateway := p.Gateways[1]
	waitForConnection := func(expected bool) {
		t.Helper()
		requireNoError(t, localcluster.WaitUntil(p.ctx, func() error {
			if status, err := gateway.Client.GetStatus(p.ctx); err != nil || status.Connected != expected {
				return fmt.Errorf("gateway status %+v, expected connected = %t: %w", status, expected, err)
			}
			return nil
		}))
	}
	p.runProcedure(func(o *Operator) error { return o.Revoke(p.ctx, []pki.Node{{ID: gateway.ID}}) })
	waitForConnection(false)
	requireNoError(t, gateway.Wipe())
	p.runProcedure(func(o *Operator) error {
		today := cell.GetDay(time.Now().UTC())
		if first, isFound, err := o.findFirstReplayDay(p.ctx, gateway.ID, today); err != nil || !isFound || first < today-1 {
			return fmt.Errorf("first replay day = %s, found %t: %w", first, isFound, err)
		}
		return o.ReplaceGateway(p.ctx, gateway.ID)
	})
	requireNoError(t, gateway.Restart(p.ctx))
	waitForConnection(true)
	p.expectSales(client.Filter{}, 9*1200)
}
