package cases

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// requireUnavailable requires the aggregator to refuse a query of all stores, and to answer a partial one for
// exactly the stores that are not in unavailable.
func (f *fixture) requireUnavailable(aggregator *localcluster.Aggregator, unavailable ...*store) {
	f.t.Helper()
	available := slices.DeleteFunc(slices.Clone(f.stores), func(s *store) bool { return slices.Contains(unavailable, s) })
	var result *answer
	f.waitUntil(func() error {
		result = f.waitForAnswer(aggregator, buildPartialQuery())
		for _, s := range unavailable {
			_, hasVersion := result.Versions[s.ID]
			isLeftOut := !hasVersion && result.getTotals(s.ID) == client.Totals{}
			if !isLeftOut || !slices.Contains(result.Coverage.Unavailable, s.ID) {
				f.t.Fatalf("%s answered %+v, expected store %s to be left out as unavailable", aggregator.ID, result, s.ID)
			}
		}
		if len(result.Versions) != len(available) {
			return fmt.Errorf("%s answers only for %v", aggregator.ID, slices.Collect(maps.Keys(result.Versions)))
		}
		return nil
	})
	f.requireStores(result, available...)
	if result.Status != client.StatusPartial {
		f.t.Fatalf("%s answered with status %q, expected partial", aggregator.ID, result.Status)
	}
	_, err := f.runQuery(aggregator, buildQuery())
	f.requireRefusal(err, http.StatusServiceUnavailable, client.CodeUnavailable)
}

// requireNoQuorum requires the aggregator to refuse both kinds of query. An unconfirmed catalog alone would cause that,
// so its shards must lack a quorum too.
func (f *fixture) requireNoQuorum(node *localcluster.Aggregator) {
	f.t.Helper()
	var status aggregator.Status
	fetchStatus := func() error {
		return f.callEndpoint(node.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
	}
	f.waitUntil(fetchStatus)
	for _, query := range []client.Query{buildPartialQuery(), buildQuery()} {
		_, err := f.runQuery(node, query)
		f.requireRefusal(err, http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	f.requireNoError(fetchStatus())
	if slices.ContainsFunc(status.Shards, func(shard aggregator.ShardStatus) bool { return shard.HasQuorum }) {
		f.t.Fatalf("%s has the shards %+v, expected none with a quorum", node.ID, status.Shards)
	}
}

func TestEachReplicaRecoversLostDataFromPeers(t *testing.T) {
	runOnEmptyAndOldDisk(t, fixtureOptions{}, func(f *fixture, backUp func(*localcluster.Node) string) {
		for _, aggregator := range f.Aggregators {
			f.sellAndSync(2)
			backup := backUp(aggregator.Node)
			for _, s := range f.stores {
				s.sellDays(1)
				s.settle()
				s.Link.Cut()
			}
			f.replaceDisk(aggregator.Node, backup)
			f.requireNoError(aggregator.Start())
			f.requireAckedState()
			for _, s := range f.stores {
				s.Link.Restore()
			}
		}
		f.requireOracleTotals()
	})
}

// The newest versions are on the dead peer and on the disk that is lost. The two running replicas are a majority
// that lacks them.
func TestReplicaLosesDataWhilePeerIsDown(t *testing.T) {
	runOnEmptyAndOldDisk(t, fixtureOptions{useProxy: true}, func(f *fixture, backUp func(*localcluster.Node) string) {
		restored, stale, dead := f.Aggregators[0], f.Aggregators[1], f.Aggregators[2]
		connected, stopped := f.stores[0], f.stores[1]
		f.sellAndSync(2)
		backup := backUp(restored.Node)
		f.proxy.SetFilter(buildPartitionFilter(stale.ID))
		f.sellAndSync(24)
		stopped.Kill()
		dead.Kill()
		f.replaceDisk(restored.Node, backup)
		f.requireNoError(restored.Start())
		f.proxy.SetFilter(nil)

		connected.recordHours(1)
		f.requireNoQuorum(restored)
		f.requireNoQuorum(stale)
		f.requireUnready(restored.Node)

		f.requireNoError(dead.Start())
		connected.waitUntilAcked()
		f.requireAckedState()
		f.requireNoError(stopped.Restart(f.ctx))
		f.requireOracleTotals()
	})
}

// The restart comes before the dead peer is excluded.
func TestEmptyReplacementOfDeadPeerEndsTheWait(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	restarted, dead := f.Aggregators[0], f.Aggregators[2]
	f.sellAndSync(3)
	f.requireAckedState()
	f.stores[1].Kill()
	restarted.Kill()
	f.requireNoError(dead.Wipe())
	f.requireNoError(restarted.Start())
	f.requireNoError(f.stores[1].Restart(f.ctx))
	f.requireNoQuorum(restarted)

	f.requireNoError(dead.Start())
	f.sellAndSync(1)
	f.requireOracleTotals()
}

// SIGKILL keeps the page cache. The simulation and the storage tests drop unsynced writes.
func TestAllReplicasKilledAtOnceUnderLoad(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 3})
	for range 4 {
		f.sellAndSync(1)
		var group sync.WaitGroup
		for _, s := range f.stores {
			s.recordHours(1)
		}
		for _, aggregator := range f.Aggregators {
			group.Go(aggregator.Kill)
		}
		group.Wait()
		for _, s := range f.stores {
			s.Link.Cut()
		}
		// The history requires every acked version, from the aggregators' disks alone.
		f.requireNoError(f.StartAggregators(f.ctx))
		for _, aggregator := range f.Aggregators {
			f.history.startQuery(aggregator.ID)(f.waitForAnswer(aggregator, buildQuery()))
		}
		for _, s := range f.stores {
			s.Link.Restore()
		}
	}
	f.requireOracleTotals()
}

func TestMajorityOfDisksLost(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.sellAndSync(5)
	f.requireAckedState()
	for _, s := range f.stores {
		s.Link.Cut()
	}
	for _, aggregator := range f.Aggregators[1:] {
		f.requireNoError(aggregator.Wipe())
	}
	for _, aggregator := range f.Aggregators[1:] {
		f.requireNoError(aggregator.Start())
	}
	for _, s := range f.stores {
		s.requireUnavailable() // The survivor may have missed the last acks.
	}
	for _, s := range f.stores {
		s.Link.Restore()
	}
	f.requireAckedState()
}

func TestAllCentralDisksLostAreRebuiltFromStores(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 3})
	for _, s := range f.stores {
		s.sellDays(3)
	}
	f.requireOracleTotals()
	pastQuery := buildQuery()
	pastQuery.To = formatDate(2)
	requireStatus := func(expected string) {
		t.Helper()
		for _, aggregator := range f.Aggregators {
			if result := f.waitForAnswer(aggregator, pastQuery); result.Status != expected {
				t.Fatalf("%s answered %+v, expected status %s", aggregator.ID, result, expected)
			}
		}
	}
	requireStatus(client.StatusComplete)

	for _, s := range f.stores {
		s.Link.Cut()
	}
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
	// The stores have no new version to send, and one has restarted.
	f.requireNoError(f.stores[1].Restart(f.ctx))
	for _, s := range f.stores {
		requireStatus(client.StatusPartial)
		s.waitForStatus("disconnected", func(status gatewayStatus) bool { return !status.Connected })
		s.Link.Restore()
		s.waitUntilAcked()
	}
	requireStatus(client.StatusComplete)
	f.requireOracleTotals()
}

func TestShardWithoutQuorumAffectsOnlyItsStores(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 6, aggregatorCount: 6})
	f.sellAndSync(2)
	catalog := f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog
	killedIDs := catalog.Placement.Shards[catalog.Stores[0].Shard].Replicas[:2]
	var affected []*store
	unaffectedQuery := buildQuery()
	for _, listed := range catalog.Stores {
		replicas := catalog.Placement.Shards[listed.Shard].Replicas
		if slices.Contains(replicas, killedIDs[0]) && slices.Contains(replicas, killedIDs[1]) {
			affected = append(affected, f.findStore(listed.ID))
		} else {
			unaffectedQuery.Filter.Store = append(unaffectedQuery.Filter.Store, listed.ID)
		}
	}
	if len(affected) == len(f.stores) {
		t.Fatalf("every store is on %v: %+v", killedIDs, catalog.Placement)
	}
	var killed, running []*localcluster.Aggregator
	for _, aggregator := range f.Aggregators {
		if slices.Contains(killedIDs, aggregator.ID) {
			aggregator.Kill()
			killed = append(killed, aggregator)
		} else {
			running = append(running, aggregator)
		}
	}
	for _, s := range f.stores {
		s.recordHours(2)
		if !slices.Contains(affected, s) {
			s.settle()
		}
	}
	for _, aggregator := range running {
		f.requireUnavailable(aggregator, affected...)
		if result := f.waitForAnswer(aggregator, unaffectedQuery); len(result.Versions) != len(unaffectedQuery.Filter.Store) {
			t.Fatalf("%s answered %+v, expected all of %v", aggregator.ID, result, unaffectedQuery.Filter.Store)
		}
	}
	for _, aggregator := range killed {
		f.requireNoError(aggregator.Start())
	}
	f.requireOracleTotals()
}
