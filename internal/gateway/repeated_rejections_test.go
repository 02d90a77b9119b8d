package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const conflictSaleTime = 3*oneDay + 11*time.Hour

// newStoreBeforeConflicts has a correction window of 4 days, and is at conflictSaleTime.
func newStoreBeforeConflicts(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.setCorrectionWindow(4)
	s.tradeAndSync(2, 3)
	s.reportUntil(conflictSaleTime, s.a, s.b)
	return s
}

func (s *laneStore) tradeAndSync(firstDay, lastDay time.Duration) {
	s.t.Helper()
	for day := firstDay; day <= lastDay; day++ {
		saleTime := day*oneDay + 9*time.Hour
		for _, o := range []*testOutbox{s.a, s.b} {
			s.confirmInRelay(o, o, saleTime+time.Hour, newSales(o.laneID+saleTime.String(), 20, saleTime)...)
		}
		s.reportUntil(saleTime+90*time.Minute, s.a, s.b)
		s.syncAsNewProcess()
	}
}

// relayTransactions confirms transactions in o as a line of origin, and delivers o.
func (s *laneStore) relayTransactions(
	o, origin *testOutbox, sinceStart time.Duration, transactions ...simulate.Transaction,
) LaneReport {
	s.t.Helper()
	s.confirmInRelay(o, origin, sinceStart, transactions...)
	return s.sendThrough(o)
}

func TestRepeatedDeliverySavesNoConflictAfterTheDeletionOfItsOwner(t *testing.T) {
	conflict := newSale(firstLaneSaleID, conflictSaleTime, 700)
	for removalName, removeEntry := range map[string]func(*laneStore){
		"listed":   func(*laneStore) {},
		"resolved": func(s *laneStore) { s.resolveRejections(conflict.ID) },
		"cleared":  func(s *laneStore) { s.clearDay(3) },
	} {
		for deliveryName, deliverAgain := range map[string]func(*laneStore){
			"copy":          func(s *laneStore) { s.relayTransactions(s.b, s.a, conflictSaleTime, conflict) },
			"unclaimed own": func(s *laneStore) { s.relayTransactions(s.b, s.b, conflictSaleTime, conflict) },
			"restart":       func(s *laneStore) { s.a.id = "a2"; s.sendThrough(s.a) },
		} {
			t.Run(removalName+"/"+deliveryName, func(t *testing.T) {
				s := newStoreBeforeConflicts(t)
				s.relayTransactions(s.a, s.a, conflictSaleTime, conflict, newSale("again", conflictSaleTime, 700))
				removeEntry(s)
				s.tradeAndSync(4, 6)
				s.requireDeleted(conflict.ID)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				expected := s.engine.state.Received[getTestDay(3)].TransactionCount
				deliverAgain(s)
				if count := s.engine.state.Received[getTestDay(3)].TransactionCount; count != expected {
					t.Errorf("day 3 has %d transactions, expected %d", count, expected)
				}
				if removalName == "resolved" && deliveryName != "unclaimed own" {
					s.requireGaps("")
				}
			})
		}
	}
}

func TestConflictThatIsConfirmedAgainAfterTheDeletionOfItsOwnerIsSaved(t *testing.T) {
	s, conflict := newStoreBeforeConflicts(t), newSale(firstLaneSaleID, conflictSaleTime, 700)
	s.relayTransactions(s.a, s.a, conflictSaleTime, conflict)
	s.tradeAndSync(4, 6)
	if report := s.relayTransactions(s.b, s.a, s.clock.now.Sub(testStart), conflict); report.Accepted != 1 {
		t.Errorf("the report is %+v, expected accepted=1", report)
	}
}

func TestRepeatedDeliveryThatSavesARejectedSaleFlagsItsDay(t *testing.T) {
	s, sale := newStoreBeforeConflicts(t), newSale("rejected", conflictSaleTime, 700)
	s.editStore(func(store *chain.Store) { store.Closed = new(getTestDay(2)) })
	s.relayTransactions(s.a, s.a, conflictSaleTime, sale)
	s.editStore(func(store *chain.Store) { store.Closed = nil })
	s.relayTransactions(s.a, s.a, conflictSaleTime, newSale("again", conflictSaleTime, 700))
	s.tradeAndSync(4, 4)
	s.relayTransactions(s.b, s.a, conflictSaleTime, sale)
	s.tradeAndSync(5, 5)
	s.requireUnverifiedDays("3..3")
}

func TestCopyThatPrecedesItsOriginIsSavedDespiteAClaim(t *testing.T) {
	const claimedTime = conflictSaleTime - time.Hour
	s := newStoreBeforeConflicts(t)
	report := s.relayTransactions(s.b, s.a, claimedTime, newSale("slow-clock", claimedTime, 700))
	s.tradeAndSync(4, 4)
	if report.Accepted != 1 || s.isFlagged(3) {
		t.Errorf("the report is %+v with the gaps %q, expected accepted=1 and no flag", report, s.formatGaps())
	}
}

// runAfterResolvedVoid requires that deliverAgain, before or after the arrival of the void's original, adds it to no
// exact day.
func runAfterResolvedVoid(t *testing.T, deliverAgain func(s *laneStore)) {
	for _, isOriginalFirst := range []bool{false, true} {
		s := newStoreBeforeConflicts(t)
		s.relayTransactions(s.a, s.a, conflictSaleTime, newVoid("void", "late", conflictSaleTime))
		s.resolveRejections("void")
		s.tradeAndSync(4, 4)
		if !isOriginalFirst {
			deliverAgain(s)
		}
		s.relayTransactions(s.b, s.b, 4*oneDay+10*time.Hour, newSale("late", conflictSaleTime-time.Hour, 700))
		if isOriginalFirst {
			deliverAgain(s)
		}
		s.tradeAndSync(5, 6)
		if s.engine.state.Received[getTestDay(3)].TransactionCount != 41 && !s.isFlagged(3) {
			t.Errorf("day 3 is exact with a resolved void; isOriginalFirst=%t", isOriginalFirst)
		}
	}
}

func TestRepeatedDeliveryAppliesNoResolvedVoid(t *testing.T) {
	runAfterResolvedVoid(t, func(s *laneStore) {
		s.a.id = "a2"
		s.sendThrough(s.a)
	})
}

func TestTakeoverAppliesNoResolvedVoidUnflagged(t *testing.T) {
	runAfterResolvedVoid(t, func(s *laneStore) { s.recoverAt(4*oneDay + 12*time.Hour) })
}

func TestResolvedVoidIsAppliedOnPurposeAndIsNoGapWithoutItsOriginal(t *testing.T) {
	void := newVoid("void", "late", conflictSaleTime)
	for _, isResubmitted := range []bool{false, true} {
		s := newStoreBeforeConflicts(t)
		s.relayTransactions(s.a, s.a, conflictSaleTime, void)
		s.resolveRejections(void.ID)
		s.tradeAndSync(4, 4)
		s.recoverAt(4*oneDay + 12*time.Hour)
		s.tradeAndSync(5, 6)
		s.closeWithRecordedCounts(4, 4)
		s.requireGaps("")
		if !isResubmitted {
			s.relayTransactions(s.a, s.a, 6*oneDay+10*time.Hour, void)
		}
		s.relayTransactions(s.b, s.b, 6*oneDay+10*time.Hour, newSale("late", conflictSaleTime-time.Hour, 700))
		if isResubmitted {
			_, _ = s.Resubmit(ResubmitOptions{}) // It marks the day, and waits for a copy of the mark.
			s.syncAsNewProcess()
			_, err := s.Resubmit(ResubmitOptions{})
			s.requireNoError(err)
		}
		if count := s.engine.state.Received[getTestDay(3)].TransactionCount; count != 42 {
			t.Errorf("day 3 has %d transactions with isResubmitted=%t, expected 42", count, isResubmitted)
		}
	}
}

// The gateway has no trace of the line, as after its rejection and resolution under 0.5.0.
func TestCopyOfALineThatAnEarlierReleaseMayHaveRejectedFlagsItsDays(t *testing.T) {
	const originalTime = 2*oneDay + 9*time.Hour
	for _, test := range []struct {
		line         simulate.Transaction
		expectedDays string
	}{
		{newSale("resolved", conflictSaleTime, 700), "3..3"},
		{newReturn("resolved", "original", conflictSaleTime, 50), "2..3"},
	} {
		s := newStoreBeforeConflicts(t)
		s.relayTransactions(s.a, s.a, conflictSaleTime, newSale("original", originalTime, 700))
		s.tradeAndSync(4, 4)
		s.confirmInRelay(s.b, s.a, conflictSaleTime, test.line)
		s.b.confirmations[len(s.b.confirmations)-1].IsEstimate = true
		s.sendThrough(s.b)
		s.tradeAndSync(5, 5)
		s.requireUnverifiedDays(test.expectedDays)
	}
}

func TestRepeatedDeliverySavesNoVoidThatWasAConflict(t *testing.T) {
	void := newVoidWithLines(firstLaneSaleID, "unknown", conflictSaleTime, 700)
	for _, isResolved := range []bool{false, true} {
		s := newStoreBeforeConflicts(t)
		s.relayTransactions(s.a, s.a, conflictSaleTime, void, newReturn("again", "unknown", conflictSaleTime, 700))
		if isResolved {
			s.resolveRejections(void.ID)
		}
		s.tradeAndSync(4, 6)
		s.requireDeleted(void.ID)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		expectedGaps := s.formatGaps()
		if report := s.relayTransactions(s.b, s.a, conflictSaleTime, void); report.Accepted != 0 {
			t.Errorf("the report is %+v with isResolved=%t, expected accepted=0", report, isResolved)
		}
		s.requireGaps(expectedGaps)
	}
}

func TestLateLineInAConflictRangeOfOtherIDsIsSavedAndFlagged(t *testing.T) {
	s, sale := newStoreBeforeConflicts(t), newSale("valid", conflictSaleTime, 700)
	s.tradeAndSync(4, 4)
	unixTime := testStart.Add(conflictSaleTime).Unix()
	s.engine.rejected.RemovedConflicts[link.HashID("other")] = removedConflicts{[]int64{unixTime}, unixTime}
	s.engine.rejected.ConflictRanges[uint16(link.HashID(sale.ID))] = conflictRange{unixTime - 60, unixTime + 60, unixTime}
	if report := s.relayTransactions(s.b, s.b, conflictSaleTime, sale); report.Accepted != 1 {
		t.Fatalf("the report is %+v, expected accepted=1", report)
	}
	s.tradeAndSync(5, 5)
	s.requireUnverifiedDays("3..3")
}

// See journal/bugs/void-resolved-before-the-upgrade-counts-twice.md.
func TestCopyOfAVoidThatAnEarlierReleaseResolvedIsNotSaved(t *testing.T) {
	if knownbug.ExpectFailure(t, `the copy has saved the resolved void`) {
		return
	}
	s, void := newStoreBeforeConflicts(t), newVoidWithLines(firstLaneSaleID, "unknown", conflictSaleTime, 700)
	s.relayTransactions(s.a, s.a, conflictSaleTime, void, newReturn("again", "unknown", conflictSaleTime, 700))
	s.resolveRejections(void.ID)
	clear(s.engine.rejected.RemovedConflicts) // 0.5.0 kept none.
	s.tradeAndSync(4, 6)
	s.requireDeleted(void.ID)
	s.confirmInRelay(s.b, s.a, conflictSaleTime, void)
	s.b.confirmations[len(s.b.confirmations)-1].IsEstimate = true
	if s.sendThrough(s.b).Accepted != 0 {
		t.Error("the copy has saved the resolved void")
	}
}
