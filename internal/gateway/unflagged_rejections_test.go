package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// The last sale stands for the copy of the resolved conflict, whose id is free once its owner is deleted.
func TestOldRelayThatWasCutOffFromItsPeerFlagsARepeatedConflict(t *testing.T) {
	s := newStoreBeforeConflicts(t)
	s.relayTransactions(s.a, s.a, conflictSaleTime+20*time.Second, newSale(firstLaneSaleID, conflictSaleTime, 700))
	s.resolveRejections(firstLaneSaleID)
	s.reportUntil(conflictSaleTime+30*time.Minute, s.a, s.b)
	s.upgradeFromUnmarkedLog()
	s.reportUntil(conflictSaleTime+time.Hour, s.a, s.b)
	s.reportUntil(conflictSaleTime+2*time.Hour, s.a)
	s.relayEstimatedSale(s.b, conflictSaleTime)
	s.tradeAndSync(4, 5)
	s.requireUnverifiedDays("3..3")
}

func TestEvictedReturnWithAnUnparsedOriginalFlagsImportedHistory(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without its return`) {
		return
	}
	refund := newReturn("refund", "history-0", 2*oneDay+time.Hour, 100)
	refund.Type = "refund"
	s := newTestStore(t)
	s.tradeDays(1, 1)
	s.sendForCodes(false, refund)
	s.tradeDays(2, 2)
	s.tradePastTheWindow(2)
	s.sendForCodes(true, newSales("history", 20, 9*time.Hour)...)
	s.closeWithRecordedCounts(0, 0)
	s.advanceTo(s.clock.now.Sub(testStart) + oneDay)
	if !s.hasGapOnDay(2) {
		t.Fatal("day 2 has no gap, expected a rejection")
	}
	if !s.hasGapOnDay(0) {
		t.Error("day 0 is exact without its return")
	}
}
