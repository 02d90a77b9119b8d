package e2e

import (
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The order passes through each mix: a new relay with an old peer and an old gateway, and an old relay with a new one.
func TestPairUpgradesOneProcessAtATime(t *testing.T) {
	s := newLaneStore(t)
	oldBinary := filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum")
	s.ctx = newContext(t) // The build can take most of the first timeout.
	var err error
	s.pair, err = s.AddPair(s.Gateways[0], true)
	s.requireSuccess(err)
	a, b := s.pair.Machines[0], s.pair.Machines[1]
	nodes := []*localcluster.Node{a.Relay, a.Gateway.Node, b.Gateway.Node, b.Relay}
	for _, node := range nodes {
		node.Binary = oldBinary
	}
	sentCount := 0
	sendSales := func() {
		s.requireSuccess(s.pair.Start(s.ctx))
		for _, machine := range s.pair.Machines {
			if report, _ := s.sendLines(machine, s.encodeSales(sentCount, sentCount+60)); len(report.Rejected) > 0 {
				t.Fatalf("the reply of %s is %+v, expected no rejection", machine.Relay.ID, report)
			}
			sentCount += 60
		}
		s.requireSuccess(s.pair.WaitUntilReplicated(s.ctx))
	}
	sendSales()
	for _, node := range nodes {
		node.Kill()
		node.Binary = clustertest.GetBinary(t)
		sendSales()
	}
	s.requireClosedDays(1, int64(sentCount), "")
}
