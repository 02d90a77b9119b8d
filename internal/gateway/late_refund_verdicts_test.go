package gateway

import (
	"testing"
	"time"
)

func TestCorrectedReturnLeavesNoFlagAfterATakeover(t *testing.T) {
	const returnTime = oneDay + 11*time.Hour
	s := newSyncedLaneStore(t)
	s.reportUntil(returnTime, s.a, s.b)
	s.sendThrough(s.a, newReturn("return", firstLaneSaleID, returnTime, -100))
	s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
	s.syncCentral()
	s.closeWithTotals(1, 4000, 100, 40)
	s.requireUnverifiedDays("0..0")
	s.sendThrough(s.a, newReturn("return", firstLaneSaleID, returnTime, 100))
	s.tradeAndSync(3, 4)
	s.takeOverAt(5 * oneDay)
	s.tradeAndSync(5, 6)
	if s.isFlagged(0) {
		t.Error("day 0 is flagged after a takeover, although the totals of day 1 agree")
	}
}

func TestVoidThatArrivesAfterItsSaleIsDeletedHasNoEffectAndNoFlag(t *testing.T) {
	s := newStoreBeforeConflicts(t)
	s.tradeAndSync(4, 6)
	s.requireDeleted(firstLaneSaleID)
	s.relayTransactions(s.a, s.a, s.clock.now.Sub(testStart), newVoid("void", firstLaneSaleID, conflictSaleTime))
	s.tradeAndSync(7, 7)
	entries, err := s.ListRejected()
	if err != nil || len(entries) != 1 || !entries[0].isWaitingVoid() {
		t.Errorf("ListRejected returns %+v, %v, expected one waiting void", entries, err)
	}
	s.requireGaps("")
	if s.isFlagged(0) || s.isFlagged(3) {
		t.Error("the day of the sale or of its void is flagged, expected neither")
	}
}
