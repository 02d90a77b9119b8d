package cases

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// See journal/bug-late-closed-date.md.
func TestStoreWithAnEarlierGatewayFinishesClosing(t *testing.T) {
	if knownbug.ExpectFailure(t, `Status:partial .*expected exact`) {
		return
	}
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.Binary = filepath.Join(clustertest.BuildRelease(t, clustertest.ThirdCommit), "storesum")
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(s.Restart(f.ctx))
	f.Chain.Stores[0].Closed = formatDate(0)
	f.applyChain()
	s.waitForStatus("on revision 2", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
	s.tradeUntil(getTime(1, 0))
	for s.now.Before(getTime(2, 3)) {
		s.advanceClock(time.Hour)
	}
	s.waitUntilAcked()
	f.requireChainStatus(2, "exact")
}
