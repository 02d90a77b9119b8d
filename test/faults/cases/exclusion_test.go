package cases

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// waitForExclusion waits until each of survivors excludes exactly excludedIDs from every shard.
func (f *fixture) waitForExclusion(survivors []*localcluster.Aggregator, excludedIDs ...string) {
	f.t.Helper()
	for _, survivor := range survivors {
		f.waitUntil(func() error {
			var status aggregator.Status
			err := f.callEndpoint(survivor.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
			for _, shard := range status.Shards {
				if !slices.Equal(shard.Excluded, excludedIDs) {
					return fmt.Errorf("%s excludes %v, expected %v", survivor.ID, shard.Excluded, excludedIDs)
				}
			}
			return err
		})
	}
}

// stopGateways leaves the aggregators with nothing but each other to recover from.
func (f *fixture) stopGateways() {
	for _, s := range f.stores {
		s.Kill()
	}
}

// startAndRequireAnswer logs the time from the start of the aggregators to the first chain-wide answer of each.
func (f *fixture) startAndRequireAnswer(description string, aggregators ...*localcluster.Aggregator) {
	f.t.Helper()
	start := time.Now()
	for _, started := range aggregators {
		f.requireNoError(started.Start())
	}
	for _, started := range aggregators {
		f.requireStores(f.waitForAnswer(started, buildQuery()), f.stores...)
		f.t.Logf("%s answered %s after its start %s", started.ID, time.Since(start), description)
	}
}

func TestSurvivorsRestartOnAnyDiskWhilePeerIsDead(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	survivors, dead := f.Aggregators[:2], f.Aggregators[2]
	f.sellAndSync(2)
	backups := []string{f.backUpDisk(survivors[0].Node), f.backUpDisk(survivors[1].Node)}
	dead.Kill()
	f.sellAndSync(3)
	f.stopGateways()
	f.waitForExclusion(survivors, dead.ID)

	for index, survivor := range survivors {
		survivor.Kill()
		f.startAndRequireAnswer("on its intact disk", survivor)
		f.replaceDisk(survivor.Node, backups[index])
		f.startAndRequireAnswer("on a disk from before the exclusion", survivor)
		f.replaceDisk(survivor.Node, "")
		f.startAndRequireAnswer("on an empty disk", survivor)
	}
	f.waitForExclusion(survivors, dead.ID)
	survivors[0].Kill()
	survivors[1].Kill()
	f.startAndRequireAnswer("together with the other survivor", survivors...)

	// Once it has rejoined, the third replica counts for writes again.
	f.startAndRequireAnswer("after its exclusion", dead)
	for _, s := range f.stores {
		f.requireNoError(s.Restart(f.ctx))
	}
	f.waitForExclusion(survivors)
	survivors[0].Kill()
	f.sellAndSync(1)
	f.requireOracleTotals()
}

// The old disk says that the replica which alone has the newest versions is excluded.
func TestOutdatedExclusionOnOldDiskIsNotTrusted(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	restored, stale, newest := f.Aggregators[0], f.Aggregators[1], f.Aggregators[2]
	newest.Kill()
	f.sellAndSync(2)
	f.waitForExclusion(f.Aggregators[:2], newest.ID)
	backup := f.backUpDisk(restored.Node)
	f.requireNoError(newest.Restart(f.ctx))
	f.waitForExclusion(f.Aggregators[:2])

	stale.Kill()
	f.sellAndSync(2)
	f.stopGateways()
	newest.Kill()
	f.replaceDisk(restored.Node, backup)
	f.requireNoError(restored.Start())
	f.requireNoError(stale.Start())
	time.Sleep(4 * time.Second) // Past the exclusion timeout.
	f.requireNoQuorum(restored)
	f.requireNoQuorum(stale)

	f.requireNoError(newest.Start())
	f.requireAckedState()
}

func TestQueriesContinueWhenExcludedReplicaReturnsAndSurvivorDies(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	dead, excluded := f.Aggregators[0], f.Aggregators[2]
	excluded.Pause()
	f.waitForExclusion(f.Aggregators[:2], excluded.ID)
	f.sellAndSync(2)
	dead.Kill()
	excluded.Resume()
	f.stores[0].recordHours(1) // It stays at the gateway.
	f.requireAckedState()

	f.requireNoError(dead.Start())
	f.requireOracleTotals()
}

func TestRollingRestartOfAggregators(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 6})
	for index, restarted := range f.Aggregators {
		f.sellAndSync(2)
		f.requireNoError(restarted.Restart(f.ctx))
		f.sellAndSync(2)
		f.requireAckedState()

		// Each quorum now has the restarted replica.
		stopped := f.Aggregators[(index+2)%len(f.Aggregators)]
		stopped.Kill()
		f.requireNoError(f.stores[index].Restart(f.ctx))
		f.sellAndSync(2)
		f.requireAckedState()
		f.requireNoError(stopped.Restart(f.ctx))
		if index == 1 { // Two restarted replicas exclude the third, and take it back.
			f.Aggregators[2].Kill()
			f.waitForExclusion(f.Aggregators[:2], f.Aggregators[2].ID)
			f.requireNoError(restarted.Restart(f.ctx))
			f.requireNoError(f.Aggregators[2].Restart(f.ctx))
		}
	}
	f.requireOracleTotals()
}

func TestReplicaCanBeStoppedOnceAResumedOneIsReady(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	resumed := f.Aggregators[2]
	resumed.Pause()
	f.waitForExclusion(f.Aggregators[:2], resumed.ID)
	resumed.Resume()
	f.requireNoError(resumed.WaitUntilReady(f.ctx))
	f.Aggregators[0].Kill()
	f.sellAndSync(2)
	f.requireOracleTotals()

	f.Aggregators[1].Pause()
	f.requireUnready(resumed.Node)
}
