package links

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
	"github.com/storesum/storesum/internal/transport"
)

// buildRevision returns the bundles' catalog under another revision and placement number.
func (f *fixture) buildRevision(revision uint64) *chain.Catalog {
	catalog := f.loadBundle("aggregators/agg-0").Catalog.Clone()
	catalog.Revision, catalog.Placement.Number = revision, revision
	return catalog
}

// startOnCatalog starts a node whose disk has catalog and no cells, and returns its data directory.
func (f *fixture) startOnCatalog(index int, catalog *chain.Catalog, dial transport.DialFunc) string {
	bundle, dataDirectory := f.loadBundle(fmt.Sprint("aggregators/agg-", index)), f.TempDir()
	bundle.Catalog, bundle.Snapshot = catalog, f.signCatalog(catalog)
	node, err := aggregator.Open(aggregator.Config{
		Bundle: bundle, DataDirectory: dataDirectory, Dial: dial,
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(), Budget: budget.New(2, nil),
	})
	f.requireNoError(err)
	f.nodes[index] = node
	f.workers.Go(func() {
		node.Run(f.ctx, f.listeners[formatAddress(index)], nil)
		if err := node.Close(); err != nil {
			f.Error(err)
		}
	})
	return dataDirectory
}

// readVersion returns the store's version after a read barrier, or false if the node does not answer.
func (f *fixture) readVersion(node *aggregator.Node) (uint64, bool) {
	unavailable, err := node.AwaitReadBarrier(f.ctx, node.GetCatalog().Placement.Number, []chain.ShardCode{0})
	return node.GetSnapshot(0).GetVersions()[0], err == nil && len(unavailable) == 0
}

func (f *fixture) waitForRevision(node *aggregator.Node, revision uint64) {
	f.Helper()
	for start := time.Now(); node.GetCatalog().Revision != revision || !node.IsServing(); time.Sleep(time.Second) {
		if time.Since(start) > time.Minute {
			f.Fatalf("%s has revision %d and is_serving=%t, expected revision %d",
				node.GetID(), node.GetCatalog().Revision, node.IsServing(), revision)
		}
	}
}

func TestDiskOfSingleReplicaChainCatchesUpBeforeItAnswers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		single := f.buildRevision(2)
		single.Aggregators, single.ReplicationFactor = single.Aggregators[:1], 1
		single.Placement.Shards[0].Replicas = []string{"agg-0"}
		f.signCatalog(single)

		// The other two have acked a version without agg-0.
		pair := f.buildRevision(5)
		pair.Placement.Shards[0].Replicas, pair.ReplicationFactor = []string{"agg-1", "agg-2"}, 2
		toFirst := f.newLink()
		toFirst.reset(shaper.Shape{}, true)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if address != formatAddress(0) {
				return f.dialDirectly(ctx, address)
			}
			if toFirst.isRefusing() {
				return nil, errors.New("connection refused")
			}
			return toFirst.dial(ctx, address)
		}
		f.startOnCatalog(1, pair, dial)
		f.startOnCatalog(2, pair, dial)
		source := &crdttest.Source{}
		releaseSale(source, 100)
		_, stopGateway := f.startGateway(uplink.Config{Source: source, Dial: dial})
		f.waitForAck(source)
		stopGateway()
		f.installCatalog(1, f.buildRevision(6))
		time.Sleep(10 * time.Second)

		f.startOnCatalog(0, single, f.dialDirectly)
		toFirst.reset(shaper.Shape{RoundTrip: 20 * time.Millisecond, BitsPerSecond: 1e8}, false)
		f.waitUntil("agg-0 answers", func() bool {
			version, isAnswered := f.readVersion(f.nodes[0])
			if isAnswered && version != 1 {
				f.Fatalf("agg-0 answers version %d after version 1", version)
			}
			return isAnswered
		})
		f.waitForRevision(f.nodes[0], 6)
	})
}

func (l *link) isRefusing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isDown
}

func TestNodeThatReachesNoPeerGetsTheCatalog(t *testing.T) {
	runFixture(t, func(f *fixture) {
		outdated := f.buildRevision(2)
		outdated.Aggregators[1].SyncAddress, outdated.Aggregators[2].SyncAddress = "old-1.test:7400", "old-2.test:7400"
		f.signCatalog(outdated)
		f.startOnCatalog(1, f.buildRevision(4), f.dialDirectly)
		f.startOnCatalog(2, f.buildRevision(4), f.dialDirectly)
		f.startOnCatalog(0, outdated, func(ctx context.Context, address string) (net.Conn, error) {
			if f.listeners[address] == nil {
				return nil, errors.New("connection refused")
			}
			return f.dialDirectly(ctx, address)
		})
		f.waitForRevision(f.nodes[0], 4)
	})
}

func TestCatalogResumesBetweenAggregators(t *testing.T) {
	runFixture(t, func(f *fixture) {
		outdated, remoteLink := f.buildRevision(2), f.newLink()
		f.signCatalog(outdated)
		current := f.compileCategories(10 * categoryCount)
		current.Revision, current.Placement.Number = 3, 3
		remoteLink.applyProfile(linkProfile{Shape: shaper.Shape{BitsPerSecond: 400_000}, uptime: 3 * time.Second})
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if address == formatAddress(2) {
				return remoteLink.dial(ctx, address)
			}
			return f.dialDirectly(ctx, address)
		}
		f.startOnCatalog(0, current, dial)
		f.startOnCatalog(1, current, dial)
		f.startOnCatalog(2, outdated, f.dialDirectly)
		f.waitForRevision(f.nodes[2], 3)
	})
}

func TestNodeThatCannotSaveTheCatalogIsNotServing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		obstacle := f.startOnCatalog(0, f.buildRevision(2), f.dialDirectly) + "/staging-catalog.json.tmp"
		f.startOnCatalog(1, f.buildRevision(2), f.dialDirectly)
		f.startOnCatalog(2, f.buildRevision(2), f.dialDirectly)
		f.waitForRevision(f.nodes[0], 2)
		f.requireNoError(os.MkdirAll(obstacle+"/entry", 0o700))
		f.installCatalog(1, f.buildRevision(3))
		time.Sleep(5 * time.Second)
		if f.nodes[0].IsServing() || f.nodes[0].GetStatus().IsReady {
			f.Fatalf("agg-0 is serving under revision %d", f.nodes[0].GetCatalog().Revision)
		}
		f.requireNoError(os.RemoveAll(obstacle))
		f.waitForRevision(f.nodes[0], 3)
	})
}
