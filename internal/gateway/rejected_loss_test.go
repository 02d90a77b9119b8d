package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestEarlierTotalsEndNoGapOfADamagedRejectedList(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.closeWithRecordedCounts(1, 1)
	s.sendForCodes(true, newReturn("negative", "", oneDay+12*time.Hour, -100))
	files := s.disk.CopyFiles()
	files[rejectedName][20] ^= 1
	s.replaceDisk(files)
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.requireGaps("rejected_transactions 1..1")
	s.closeWithRecordedCounts(1, 1)
	s.requireGaps("")
}

// tradePastTheWindow evicts the rejections of the days up to lastOffset.
func (s *testStore) tradePastTheWindow(lastOffset int) {
	s.t.Helper()
	for offset := lastOffset + 1; offset <= lastOffset+s.catalog.CorrectionWindowDays+2; offset++ {
		s.tradeDays(time.Duration(offset), time.Duration(offset))
		s.syncCentral()
	}
	if entries, err := s.ListRejected(); err != nil || len(entries) > 0 {
		s.t.Fatalf("the rejected list is %v, %v; expected no entry", entries, err)
	}
}

func TestTotalsOfASalesDayEndNoGapOfItsEvictedRefund(t *testing.T) {
	const refundTime = 2*oneDay + 10*time.Minute
	malformedVoid := newVoid("refund", "large", refundTime)
	malformedVoid.Lines = newReturn("", "", 0, 1<<50).Lines
	for name, refund := range map[string]simulate.Transaction{
		"return": newReturn("refund", "large", refundTime, -500), "void": malformedVoid,
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.tradeDays(0, 1)
			s.send(newSale("large", oneDay+20*time.Hour, 500))
			s.sendForCodes(false, refund)
			s.tradeDays(2, 2)
			s.closeWithRecordedCounts(1, 1)
			totals := s.engine.state.ControlTotals[getTestDay(1)]
			s.tradePastTheWindow(3)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.sendControlTotals(1, totals)
			if !s.hasGapOnDay(1) {
				t.Fatalf("the gaps are %q, expected day 1", s.formatGaps())
			}
			for _, offset := range []int{2, 3} { // The tills state that they have no such refund.
				count := s.engine.state.Received[getTestDay(offset)].TransactionCount
				s.sendControlTotals(offset, ControlTotals{TransactionCount: &count})
			}
			if s.hasGapOnDay(1) || s.hasGapOnDay(2) {
				t.Errorf("the gaps are %q, expected neither day 1 nor day 2", s.formatGaps())
			}
		})
	}
}

func TestOriginalOfAnEvictedVoidIsAGapUntilItIsVoided(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(1, 1)
	s.sendForCodes(false, newVoid("void", "large", oneDay+20*time.Hour))
	s.tradePastTheWindow(2)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.sendForCodes(true, append(newSales("history", 20, 9*time.Hour), newSale("large", 20*time.Hour, 500))...)
	s.closeWithRecordedCounts(0, 0)
	if !s.hasGapOnDay(0) {
		t.Fatalf("the gaps are %q, expected day 0", s.formatGaps())
	}
	s.send(newVoid("void", "large", s.clock.now.Sub(testStart)))
	if s.hasGapOnDay(0) {
		t.Errorf("the gaps are %q after the void, expected none of day 0", s.formatGaps())
	}
}
