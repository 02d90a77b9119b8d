package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/lane"
)

// relayEstimatedSale delivers a sale at saleTime from o, as a line that a relay of 0.5.0 has confirmed.
func (s *laneStore) relayEstimatedSale(o *testOutbox, saleTime time.Duration) {
	s.confirmInRelay(o, o, saleTime, newSale("estimated", saleTime, 700))
	o.confirmations[len(o.confirmations)-1].IsEstimate = true
	s.sendThrough(o)
}

func TestReceiptThatAnOldWatcherFinishesAfterTheUpgradeFlagsNoDay(t *testing.T) {
	const saleTime = conflictSaleTime + time.Hour
	s := newStoreBeforeConflicts(t)
	s.upgradeFromUnmarkedLog()
	s.b.downtimes = []lane.Span{{
		Since: testStart.Add(saleTime).UnixMilli(), Through: testStart.Add(saleTime + time.Hour).UnixMilli(),
	}}
	s.reportUntil(saleTime+20*time.Minute, s.a, s.b)
	s.b.downtimes = nil
	s.relayEstimatedSale(s.b, saleTime)
	s.tradeAndSync(4, 5)
	s.requireUnverifiedDays("")
}

// The sale is dated after the upgrade. 0.5.0 can have rejected it only if b was behind by then.
func TestOldRelayThatFallsBehindAfterTheUpgradeFlagsNoDay(t *testing.T) {
	for claimLag, expectedDays := range map[time.Duration]string{0: "", 30 * time.Second: "", 2 * time.Minute: "3..3"} {
		s := newStoreBeforeConflicts(t)
		s.reportUntil(conflictSaleTime+claimLag, s.a)
		s.upgradeFromUnmarkedLog()
		s.reportUntil(conflictSaleTime+30*time.Minute, s.a)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.relayEstimatedSale(s.b, conflictSaleTime+5*time.Minute)
		s.tradeAndSync(4, 5)
		s.requireUnverifiedDays(expectedDays)
	}
}

func TestOldRelayThatLastClaimedBeforeARejectionIsBehindAtTheUpgrade(t *testing.T) {
	s := newStoreBeforeConflicts(t)
	s.relayTransactions(s.a, s.a, conflictSaleTime+20*time.Second, newSale(firstLaneSaleID, conflictSaleTime, 700))
	s.resolveRejections(firstLaneSaleID)
	s.upgradeFromUnmarkedLog()
	s.reportUntil(conflictSaleTime+30*time.Minute, s.a)
	s.relayEstimatedSale(s.b, conflictSaleTime-time.Minute)
	s.tradeAndSync(4, 5)
	s.requireUnverifiedDays("3..3")
}

// See journal/bugs/old-relay-that-falls-behind-flags-the-upgrade-day.md.
func TestValidSaleOfARelayThatIsCutOffAcrossTheUpgradeFlagsNoDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `3\.\.3`) {
		return
	}
	s := newStoreBeforeConflicts(t)
	s.reportUntil(conflictSaleTime+30*time.Minute, s.a)
	s.upgradeFromUnmarkedLog()
	s.relayEstimatedSale(s.b, conflictSaleTime+5*time.Minute)
	s.tradeAndSync(4, 5)
	s.requireUnverifiedDays("")
}
