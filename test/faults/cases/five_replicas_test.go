package cases

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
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

func TestRollingUpgradeOfFiveReplicas(t *testing.T) {
	skipIfShort(t)
	previousBinary := filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum")
	f := startFixture(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 5, binary: previousBinary})
	for index, upgraded := range f.Aggregators {
		upgraded.Binary = clustertest.GetBinary(t)
		f.requireNoError(upgraded.Restart(f.ctx))
		f.sellAndSync(1)
		if index == 3 { // The last replica would count a lost vote, so no recovery may skip it before its exclusion.
			f.Aggregators[4].Kill()
			f.replaceDisk(upgraded.Node, "")
			f.requireNoError(upgraded.Start())
			f.sellAndSync(1)
			f.requireUnready(upgraded.Node)
			f.requireNoError(f.Aggregators[4].Restart(f.ctx))
			f.requireNoError(upgraded.WaitUntilReady(f.ctx))
		}
	}
	f.applyChain()
	f.stores[0].Binary = clustertest.GetBinary(t) // Its bundle now has the signed catalog.
	f.restartBesideDeadReplica()
}
