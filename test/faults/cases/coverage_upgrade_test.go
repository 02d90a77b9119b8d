package cases

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func buildPreviousBinary(t *testing.T) string {
	return filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum")
}

func (f *fixture) upgradeNode(node *localcluster.Node) {
	node.Binary = clustertest.GetBinary(f.t)
	f.requireNoError(node.Restart(f.ctx))
}

func TestUpgradedGatewayKeepsItsGapsAndUsualHours(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildPreviousBinary(t)})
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

	f.upgradeNode(s.Node)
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
		f.upgradeNode(aggregator.Node)
	}
	requireOldDays()
	s.requireDay(5, "complete cleared_silence")
}

func TestGatewayOfTheFirstReleaseIsRefusedAndKeepsRecording(t *testing.T) {
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.FirstCommit), "storesum")
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: binary})
	s := f.stores[0]
	f.sellAndSync(2)
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.Binary = clustertest.GetBinary(t)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	s.recordHours(2)
	s.waitForStatus("refused", func(status gatewayStatus) bool {
		return strings.Contains(status.SyncError, "upgrade the gateway")
	})
	s.recordHours(2)
	f.upgradeNode(s.Node)
	f.requireOracleTotals()
}
