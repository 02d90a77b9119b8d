package cases

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func buildPreviousBinary(t *testing.T) string {
	return buildBinary(t, clustertest.PreviousCommit)
}

func (f *fixture) upgradeNode(node *localcluster.Node) {
	node.Binary = clustertest.GetBinary(f.t)
	f.requireNoError(node.Restart(f.ctx))
}

func (f *fixture) upgradeAggregatorsTogether() {
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(f.t)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
}

func TestUpgradedGatewayKeepsItsGapsAndUsualHours(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildBinary(t, clustertest.SecondCommit)})
	s := f.stores[0]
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

	f.upgradeAggregatorsTogether()
	f.upgradeNode(s.Node)
	s.sellUntil(getTime(5, 14))
	s.tradeUntil(getTime(7, 7))
	requireOldDays()
	s.requireDay(5, "partial no_transactions")
	s.requireDay(6, "exact")

	f.requireNoError(s.Client.Call(f.ctx, http.MethodDelete,
		fmt.Sprintf("/v1/gaps?from=%s&to=%[1]s", formatDate(5)), nil, nil))
	s.requireAckedDay(5, "complete cleared_silence")
	requireOldDays()
}

func TestGatewayOfTheFirstReleaseIsRefusedAndKeepsRecording(t *testing.T) {
	binary := buildBinary(t, clustertest.FirstCommit)
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: binary})
	s := f.stores[0]
	f.sellAndSync(2)
	f.upgradeAggregatorsTogether()
	s.recordHours(2)
	s.waitForStatus("refused", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "upgrade the gateway")
	})
	s.recordHours(2)
	f.upgradeNode(s.Node)
	f.requireOracleTotals()
}
