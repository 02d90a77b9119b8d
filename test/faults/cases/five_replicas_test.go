package cases

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// restartBesideDeadReplica leaves three of five replicas, one of which has recovered an empty disk without the fourth.
func (f *fixture) restartBesideDeadReplica() {
	f.t.Helper()
	f.replaceDisk(f.Aggregators[0].Node, "")
	f.Aggregators[1].Kill()
	f.sellAndSync(2)
	f.requireNoError(f.Aggregators[0].Restart(f.ctx))
	f.Aggregators[2].Kill()
	f.requireNoError(f.stores[0].Restart(f.ctx))
	f.sellAndSync(2)
	f.requireOracleTotals()
}

func TestFiveReplicasServeWithThreeUp(t *testing.T) {
	f := startFixture(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 5})
	f.sellAndSync(2)
	f.restartBesideDeadReplica()
}

func TestRollingRestartOfFiveReplicas(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 5})
	for index, restarted := range f.Aggregators {
		f.requireNoError(restarted.Restart(f.ctx))
		f.sellAndSync(1)
		if index == 3 { // Three restarted replicas recover an empty one beside a dead one.
			f.Aggregators[4].Kill()
			f.replaceDisk(restarted.Node, "")
			f.requireNoError(restarted.Start())
			f.sellAndSync(1)
			f.requireNoError(restarted.WaitUntilReady(f.ctx))
			f.requireAckedState()
			f.requireNoError(f.Aggregators[4].Restart(f.ctx))
		}
	}
	f.applyChain()
	f.restartBesideDeadReplica()
}

var replicaFaultCount = flag.Int("replica-fault-count", 6, "faults of TestRandomFaultsBlockNoWriteOfFiveReplicas")

// Each fault follows the first /readyz success of the replica that has returned, while another one is still down.
func TestRandomFaultsBlockNoWriteOfFiveReplicas(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const faultsPerChain = 12 // Within testTimeout.
	for seed := 0; seed*faultsPerChain < *replicaFaultCount; seed++ {
		t.Run("", func(t *testing.T) {
			f := startFixture(t, fixtureOptions{storeCount: 4, aggregatorCount: 5, replicationFactor: 5})
			random, nodes := rand.New(rand.NewPCG(uint64(seed), 5)), slices.Clone(f.Aggregators)
			var longest time.Duration
			for range min(faultsPerChain, *replicaFaultCount-seed*faultsPerChain) {
				failed, next := random.IntN(2), 2+random.IntN(3) // Only nodes[0] and nodes[1] are ever down.
				f.endFault(nodes[failed])
				nodes[failed], nodes[next] = nodes[next], nodes[failed]
				[]func(){nodes[failed].Kill, nodes[failed].Pause}[random.IntN(2)]()
				start := time.Now()
				f.sellAndSync(1)
				longest = max(longest, time.Since(start))
			}
			t.Logf("the slowest hour of sales was acked after %s", longest)
			f.endFault(nodes[0])
			f.endFault(nodes[1])
			f.requireOracleTotals()
		})
	}
}

func (f *fixture) endFault(aggregator *localcluster.Aggregator) {
	f.t.Helper()
	if aggregator.GetPID() == 0 {
		f.requireNoError(aggregator.Start())
	}
	aggregator.Resume()
	f.requireNoError(aggregator.WaitUntilReady(f.ctx))
}
