package cases

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestUpgradedGatewayKeepsItsGapsAndUsualHours(t *testing.T) {
	previousBinary := filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum")
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: previousBinary})
	s := f.stores[0]
	upgradeNode := func(node *localcluster.Node) {
		node.Binary = clustertest.GetBinary(t)
		f.requireNoError(node.Restart(f.ctx))
	}
	s.tradeUntil(getTime(3, 14))
	s.sellUntil(getTime(5, 0))
	s.advanceClock(0)
	s.closeDay(3)
	s.tradeUntil(getTime(5, 12))
	requireOldDays := func() {
		s.requireAckedDay(2, "exact")
		s.requireDay(3, "partial control_total_mismatch")
		s.requireDay(4, "partial no_transactions")
	}
	requireOldDays()

	upgradeNode(s.Node)
	s.sellUntil(getTime(5, 14))
	s.tradeUntil(getTime(7, 7))
	requireOldDays()
	s.requireDay(5, "partial no_transactions")
	s.requireDay(6, "exact")

	// An aggregator of the previous release knows no cleared gap, and must not call its day exact.
	f.requireNoError(s.Client.Call(f.ctx, http.MethodDelete,
		fmt.Sprintf("/v1/gaps?from=%s&to=%[1]s", formatDate(5)), nil, nil))
	s.requireAckedDay(5, "partial 9")
	for _, aggregator := range f.Aggregators {
		upgradeNode(aggregator.Node)
	}
	requireOldDays()
	s.requireDay(5, "complete cleared_silence")
}
