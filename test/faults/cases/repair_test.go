package cases

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// waitForReplicas waits until every shard of observer has exactly the aggregators with indexes, and none moves.
func (f *fixture) waitForReplicas(observer *localcluster.Aggregator, indexes ...int) {
	f.t.Helper()
	var expected []string
	for _, index := range indexes {
		expected = append(expected, f.Aggregators[index].ID)
	}
	f.waitUntil(func() error {
		var status aggregator.Status
		err := f.callEndpoint(observer.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && (len(status.Shards) == 0 || slices.ContainsFunc(status.Shards, func(s aggregator.ShardStatus) bool {
			return !slices.Equal(s.Replicas, expected) || s.Next != nil
		})) {
			return fmt.Errorf("%s has shards %+v, expected replicas %v", observer.ID, status.Shards, expected)
		}
		return err
	})
	f.requireNoError(observer.WaitUntilReady(f.ctx))
}

func TestSpareReplacesDeadAggregator(t *testing.T) {
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1})
	dead, survivor, spare := f.Aggregators[0], f.Aggregators[1], f.Aggregators[3]
	f.sellAndSync(2)
	dead.Kill()
	f.sellAndSync(2)
	f.waitForReplicas(spare, 1, 2, 3)

	survivor.Kill()
	f.sellAndSync(1)
	f.requireAckedState()
	f.requireNoError(survivor.Restart(f.ctx))

	// The chain file and the output directory know nothing of the repair.
	f.Chain.Stores[0].Name = "Renamed"
	f.writeChainFile()
	for _, command := range []string{"apply", "rebalance"} {
		if output := f.runClusterCommand(command, "--chain", f.ChainPath); !strings.Contains(output, "agg-0 was silent") {
			t.Errorf("cluster %s does not name the replaced aggregator:\n%s", command, output)
		}
		f.waitForReplicas(spare, 1, 2, 3)
	}

	f.requireNoError(dead.Restart(f.ctx))
	f.requireAckedState()
	f.runOnEditedChain("add-aggregator", dead.ID)
	f.waitForReplicas(dead, 0, 1, 2)
	f.sellAndSync(1)
	f.requireOracleTotals()
}

func TestAggregatorThatReturnsDuringItsReplacementLosesNothing(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1})
	paused, spare := f.Aggregators[2], f.Aggregators[3]
	f.sellAndSync(2)
	paused.Pause()
	f.sellAndSync(2)
	for status := (aggregator.Status{}); len(status.ReplacedIDs) == 0; time.Sleep(5 * time.Millisecond) {
		f.requireNoError(f.callEndpoint(spare.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status))
	}
	spare.Pause()
	paused.Resume()
	f.sellAndSync(1)
	spare.Resume()
	f.waitForReplicas(spare, 0, 1, 3)
	f.requireAckedState()

	// It is now the node without shards, and replaces the next one that fails.
	f.replaceDisk(f.Aggregators[0].Node, "")
	f.sellAndSync(1)
	f.waitForReplicas(paused, 1, 2, 3)
	f.requireOracleTotals()
}

func TestTwoOfFiveReplicasAreReplaced(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 5, spareCount: 2})
	f.sellAndSync(2)
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	f.sellAndSync(2)
	f.waitForReplicas(f.Aggregators[6], 2, 3, 4, 5, 6)
	f.Aggregators[2].Kill()
	f.Aggregators[3].Kill()
	f.sellAndSync(1)
	f.requireOracleTotals()
}

func TestServingAggregatorsReplaceDeadOne(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{storeCount: 4, aggregatorCount: 4})
	f.Chain.ReplaceAfter = "5s"
	f.applyChain()
	f.sellAndSync(2)
	f.Aggregators[0].Kill()
	for _, survivor := range f.Aggregators[1:] {
		f.waitForReplicas(survivor, 1, 2, 3)
	}
	f.waitForExclusion(f.Aggregators[1:])
	f.Aggregators[1].Kill()
	f.sellAndSync(1)
	f.requireOracleTotals()
}
