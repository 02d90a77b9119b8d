package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

func (s *testStore) clearDay(offset int) {
	s.t.Helper()
	_, err := s.ClearGaps(getTestDay(offset), getTestDay(offset))
	s.requireNoError(err)
}

func (s *testStore) closeWithCount(offset int, transactionCount int64) {
	s.t.Helper()
	_, err := s.CloseDay(getTestDay(offset), ControlTotals{TransactionCount: &transactionCount}, localCaller)
	s.requireNoError(err)
}

func TestOnlyAClearingEndsTheGapOfAClearedRefundsSaleDay(t *testing.T) {
	for name, clearingTime := range map[string]time.Duration{
		"before a release": oneDay + 7*time.Hour, "after a release": 2 * oneDay, "after the eviction": 40 * oneDay,
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			sale := s.tradeDays(0, 0)[0]
			s.syncCentral()
			malformed := newReturn("return", sale.ID, oneDay+7*time.Hour, 50)
			malformed.Lines = nil
			s.sendForCodes(false, malformed)
			if clearingTime > oneDay+7*time.Hour {
				s.advanceTo(clearingTime)
			}
			s.clearDay(1)
			s.advanceTo(41 * oneDay)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.closeWithCount(0, 20)
			isSaleDayGap := func(gap Gap) bool { return gap.Reason == "rejected_transactions" && gap.First == getTestDay(0) }
			if !slices.ContainsFunc(s.GetStatus().Gaps, isSaleDayGap) {
				t.Fatalf("gaps are %q, expected rejected_transactions on day 0", s.formatGaps())
			}
			s.clearDay(0)
			s.advanceTo(42 * oneDay)
			if slices.ContainsFunc(s.GetStatus().Gaps, isSaleDayGap) {
				t.Errorf("gaps are %q after the clearing of day 0", s.formatGaps())
			}
		})
	}
}

func TestVoidOfARemovedConflictIsAConflict(t *testing.T) {
	for name, removeConflict := range map[string]func(*testStore){
		"cleared": func(s *testStore) { s.clearDay(2) },
		"resolved": func(s *testStore) {
			_, err := s.ResolveRejections([]string{"reused"})
			s.requireNoError(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.send(newSale("reused", time.Hour, 50000))
			s.advanceTo(2*oneDay + time.Hour)
			s.sendForCodes(false, newSale("reused", 2*oneDay+time.Hour, 700))
			removeConflict(s)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if codes := s.sendForCodes(false, newVoid("void", "reused", 2*oneDay+time.Hour)); codes != CodeConflict {
				t.Errorf("codes are %q, expected a conflict", codes)
			}
			_, err := s.Resubmit(ResubmitOptions{IDSuffix: "-b"})
			s.requireNoError(err)
			s.requireRecordedNet(50000)
			s.send(newVoid("earlier-void", "reused", 2*time.Hour))
			s.requireRecordedNet(0)
		})
	}
}

func TestClearedLossOfAClosureIsNoEvidence(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(1), Last: getTestDay(1)}}
	})
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	s.send(newReturn("lost", journal[0].ID, oneDay+7*time.Hour, 50))
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.closeWithCount(0, 20)
	s.clearDay(1)
	s.advanceTo(3 * oneDay)
	s.requireUnverifiedDays("0..1")
}

func TestPendingReturnAfterTheClosedDateWithholdsItsDay(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	refund := newReturn("return", journal[0].ID, oneDay+7*time.Hour, 50)
	s.send(refund)
	s.editStore(func(store *chain.Store) { store.Closed = new(getTestDay(0)) })
	for elapsed := oneDay + 9*time.Hour; elapsed < 4*oneDay; elapsed += time.Hour {
		s.advanceTo(elapsed)
		summary := s.GetSummary()
		if newSummaryBuilder(summary).withholding.contains(getTestDay(1)) != summary.HasPendingReturns {
			t.Fatalf("at %s, the summary is %v; expected day 1 to be withheld while the return is", elapsed, summary)
		}
	}
	s.requireExact(append(journal, refund))
}

func TestLossEndsAtTheClosedDateThatTheLostGatewayKnew(t *testing.T) {
	for isKnown, expected := range map[bool]string{true: "gateway_replaced 1..1", false: "gateway_replaced 1..5"} {
		s := newTestStore(t)
		setClosedDate := func() { s.editStore(func(store *chain.Store) { store.Closed = new(getTestDay(1)) }) }
		if isKnown {
			setClosedDate()
		}
		s.tradeDays(0, 0)
		s.syncCentral()
		s.advanceTo(5*oneDay + 7*time.Hour)
		setClosedDate()
		s.replaceDisk(nil)
		s.syncCentral()
		s.requireGaps(expected + ", no_transactions 1..1")
	}
}
