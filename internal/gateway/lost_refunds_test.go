package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func (s *testStore) damageRejectedList() {
	s.t.Helper()
	files := s.disk.CopyAfterPowerLoss(nil)
	files[rejectedName][len(files[rejectedName])/2] ^= 1
	s.restart(files)
}

func TestTotalsOfASalesDayEndNoGapOfALostRejectedRefund(t *testing.T) {
	const refundTime = 2*oneDay + 12*time.Hour
	for name, loseEntry := range map[string]func(*testStore){
		"damage":     (*testStore).damageRejectedList,
		"empty disk": func(s *testStore) { s.replaceDisk(nil) },
	} {
		for _, isCleared := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isCleared=", isCleared), func(t *testing.T) {
				s := newTestStore(t)
				journal := s.tradeDays(0, 2)
				s.sendForCodes(false, newReturn("refund", journal[0].ID, refundTime, -100))
				journal = append(journal, s.tradeDays(3, 3)...)
				if isCleared {
					s.clearDay(2)
				}
				s.syncCentral()
				loseEntry(s)
				s.syncCentral()
				s.sendForCodes(true, journal...)
				s.advanceTo(6 * oneDay)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.closeWithCounts(journal, 0, 1)
				s.closeWithCounts(journal, 3, 5)
				if !s.isFlagged(0) {
					t.Fatalf("day 0 is exact without its refund; the gaps are %q", s.formatGaps())
				}
				s.closeWithCounts(journal, 2, 2) // The tills state that they have no such refund.
				if s.hasGapOnDay(0) {
					t.Errorf("the gaps are %q, expected none of day 0", s.formatGaps())
				}
			})
		}
	}
}

func TestTotalsWithoutACountEndNoGapOfALostRejectedVoid(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	void := newVoid("void", journal[0].ID, oneDay+12*time.Hour)
	void.Lines = newReturn("", "", 0, 1<<50).Lines
	s.sendForCodes(false, void)
	s.tradeDays(2, 2)
	s.damageRejectedList()
	s.closeWithTotals(0, 2190, 0, 20)
	s.closeWithTotals(1, 2210, 0, 20)
	s.requireGaps("rejected_transactions 0..1")
}

// No lane replays the refund of day 1, whose sale is of day 0.
func TestRandomLossesKeepTheGapOfARefusedRefundsSale(t *testing.T) {
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		s.postDirectly([]simulate.Transaction{
			newVoid("refund", firstLaneSaleID, directPostTime), newReturn("refund", firstLaneSaleID, directPostTime, 100),
		}[seed%2])
		now := 2 * oneDay
		s.reportUntil(now, s.a, s.b)
		steps := []func(){
			func() { s.clearDay(1) }, s.syncAsNewProcess, func() { s.recoverAt(now) },
			func() { s.damageRejectedList(); s.syncAsNewProcess() },
		}
		for _, index := range random.Perm(len(steps)) {
			steps[index]()
			now += time.Hour
			s.reportUntil(now, s.a, s.b)
		}
		s.reportUntil(4*oneDay, s.a, s.b)
		s.closeWithRecordedCounts(0, 0)
		if !s.isFlagged(0) {
			t.Errorf("seed %d: day 0 is exact without its refund; the gaps are %q", seed, s.formatGaps())
		}
	}
}

func TestTakeoverKeepsTheGapOfAClearedRefundsSale(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		s.postDirectly(newReturn("refund", firstLaneSaleID, directPostTime, 100))
		s.reportUntil(2*oneDay, s.a, s.b)
		s.clearDay(1)
		s.sendHeartbeats()
		if isSynced {
			s.syncAsNewProcess()
		}
		s.recoverAt(3 * oneDay)
		s.closeWithRecordedCounts(0, 0)
		if !s.isFlagged(0) {
			t.Errorf("isSynced=%t: day 0 is exact without its refund; the gaps are %q", isSynced, s.formatGaps())
		}
	}
}

func TestVoidOfARemovedConflictKeepsTheFirstSaleAfterDamage(t *testing.T) {
	const reuseTime = 2*oneDay + time.Hour
	for _, removeConflict := range []func(*testStore){
		func(s *testStore) { s.clearDay(2) }, func(s *testStore) { s.resolveRejections("reused") },
	} {
		s := newTestStore(t)
		s.send(newSale("reused", time.Hour, 50000))
		s.advanceTo(reuseTime)
		s.sendForCodes(false, newSale("reused", reuseTime, 700))
		removeConflict(s)
		s.tradeDays(3, 4)
		s.syncCentral()
		s.damageRejectedList()
		s.settle()
		s.damageRejectedList()
		if codes := s.sendForCodes(false, newVoid("void", "reused", 4*oneDay)); codes != CodeConflict {
			t.Errorf("the codes are %q, expected a conflict", codes)
		}
	}
}

func TestTotalsOfASalesDayEndNoGapOfALostRefundOfTheDayBefore(t *testing.T) {
	for name, loseEntry := range map[string]func(*laneStore){
		"takeover": func(s *laneStore) { s.recoverAt(2*oneDay + time.Hour) },
		"damage":   func(s *laneStore) { s.damageRejectedList(); s.syncAsNewProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.postDirectly(newReturn("refund", "a33h0m0s-0", 23*time.Hour, 100))
			s.reportUntil(2*oneDay, s.a, s.b)
			s.syncAsNewProcess()
			loseEntry(s)
			s.reportUntil(3*oneDay, s.a, s.b)
			s.closeWithCount(1, 40)
			s.closeWithCount(2, 0)
			s.requireGaps("rejected_transactions 0..1")
			s.sendThrough(s.a, newReturn("refund", "a33h0m0s-0", 23*time.Hour, 100))
			s.closeWithCount(0, 41)
			s.requireGaps("")
		})
	}
}
