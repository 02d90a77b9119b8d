package cases

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startEarlierGateway is startTradingStore with a gateway of the third release, and current aggregators.
func startEarlierGateway(t *testing.T, end time.Time) (*fixture, *store) {
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.ThirdCommit), "storesum")
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.Binary = binary
	f.requireNoError(f.Start(f.ctx))
	s.waitUntilAcked()
	s.tradeUntil(end)
	s.waitUntilAcked()
	return f, s
}

// Its hello has no digest of its products, so its own check of the newer catalog must precede its first push.
func TestEarlierGatewayWithOtherCategoryCodesIsRefused(t *testing.T) {
	requireRefusalOfOtherCategoryCodes(startEarlierGateway(t, getTime(0, 12)))
}

// The hello of LatestCommit has a digest of the products' ids, and none of their members.
func TestGatewaySyncsWhenOneSideHasNoMemberDigest(t *testing.T) {
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.LatestCommit), "storesum")
	for name, isGatewayEarlier := range map[string]bool{"earlier gateway": true, "earlier aggregators": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{storeCount: 1})
			s := f.stores[0]
			for _, node := range f.ListNodes() {
				if (node == s.Node) == isGatewayEarlier {
					node.Binary = binary
				}
			}
			f.requireNoError(f.Start(f.ctx))
			status := s.waitForStatus("refused or acked", func(status gatewayStatus) bool {
				return strings.Contains(status.SyncError, "other category codes") || status.AckedVersion > 0
			})
			if status.AckedVersion == 0 {
				t.Fatalf("the gateway is refused: %s", status.SyncError)
			}
			f.Chain.Categories[0].Department = "bakery"
			f.Chain.Categories = append(f.Chain.Categories, chain.FileCategory{ID: "kefir", Department: "dairy"})
			f.applyChain()
			s.waitForStatus("on revision 2", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
			s.requireSyncWithKefir()
		})
	}
}

// It takes every lower central version for its ancestor.
func TestEarlierGatewayOnAnOldDiskAdoptsRestoredDays(t *testing.T) {
	if knownbug.ExpectFailure(t, `the answer has \d+ of \d+ cents of day 1`) {
		return
	}
	backups, s := forkGateway(startEarlierGateway(t, getTime(1, 7)))
	backups.restoreAggregators(backups.Aggregators...)
	s.restartAtTillTime()
	s.requireRestoredDay(1)
}
