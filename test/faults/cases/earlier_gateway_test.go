package cases

import (
	"path/filepath"
	"testing"
	"time"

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
