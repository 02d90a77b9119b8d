package gateway

// Transactions that a till could not post, and does not send again.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestFailedSaveOfAReturnFlagsTheDayOfItsSale(t *testing.T) {
	const returnTime = 35 * time.Hour
	s := newVerifiedStore(t)
	s.disk.SetFreeSpace(0)
	failed := append(newSales("failed", 5000, returnTime), newReturn("return", "first-0", returnTime, 100))
	if _, err := s.Ingest(encodeLines(t, failed), false); err == nil {
		t.Fatal("Ingest succeeded on a full disk")
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.advanceTo(3 * oneDay)
	if !s.isFlagged(1) {
		t.Fatal("the day of the failed batch has no flag")
	}
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without the refund of its sale")
	}
	s.closeWithTotals(0, 3000, 0, 30)
	s.closeWithTotals(1, 500_000, 100, 5000)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if !s.isFlagged(0) {
		t.Error("day 0 is exact, although the totals of day 1 differ")
	}
	s.send(failed...)
	s.settle()
	if s.isFlagged(0) || s.isFlagged(1) {
		t.Errorf("after the retry, the gaps are %q and %v is unverified", s.formatGaps(), s.GetStatus().Unverified)
	}
}

// newStoreAfterDowntime has 20 sales and a downtime on day 1, which has ended.
func newStoreAfterDowntime(t *testing.T) *testStore {
	s := newVerifiedStore(t)
	s.send(newSales("second", 20, 35*time.Hour)...)
	s.config.ManualTime = s.clock.now.Add(time.Hour)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.advanceTo(3 * oneDay)
	return s
}

func TestTotalsThatShowARefundOfADowntimeFlagTheDayOfItsSale(t *testing.T) {
	const refundTime = 36*time.Hour + time.Minute
	for name, c := range map[string]struct {
		dropped  simulate.Transaction
		totals   ControlTotals
		expected string
	}{
		"return": {newReturn("r", "first-0", refundTime, 100),
			ControlTotals{SalesCents: new(int64(2000)), RefundCents: new(int64(100))}, "0..1"},
		"void": {newVoid("v", "first-0", refundTime),
			ControlTotals{Footfall: new(int64(20)), TransactionCount: new(int64(21))}, "0..1"},
		"sale": {newSale("s", refundTime, 100),
			ControlTotals{Footfall: new(int64(21)), TransactionCount: new(int64(21))}, "1..1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoreAfterDowntime(t)
			_, err := s.CloseDay(getTestDay(1), c.totals, localCaller)
			s.requireNoError(err)
			s.requireUnverifiedDays(c.expected)
			s.closeWithTotals(0, 3000, 0, 30)
			s.requireUnverifiedDays(c.expected)
			s.send(c.dropped)
			s.settle()
			s.requireUnverifiedDays("")
		})
	}
}

func TestTotalsThatShowAMissingRefundFlagTheDayOfItsSaleUntilTheyAgree(t *testing.T) {
	s := newVerifiedStore(t)
	s.send(newSales("second", 20, 35*time.Hour)...)
	s.advanceTo(3 * oneDay)
	_, err := s.CloseDay(getTestDay(1), ControlTotals{RefundCents: new(int64(100))}, localCaller)
	s.requireNoError(err)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.settle()
	if !s.isFlagged(0) {
		t.Error("day 0 is exact, although the totals of day 1 show a missing refund")
	}
	s.send(newReturn("return", "first-0", 36*time.Hour, 100))
	s.settle()
	s.requireUnverifiedDays("")
	s.send(newReturn("late", "first-1", 36*time.Hour, 100)) // It outdates the totals, and shows no loss.
	s.settle()
	s.requireUnverifiedDays("")
}

func TestRejectionHidesNoMissingRefundOfItsDay(t *testing.T) {
	for name, rejected := range map[string]simulate.Transaction{
		"sale": newSale("second-0", 37*time.Hour, 50), "return": newReturn("negative", "second-0", 37*time.Hour, -50),
	} {
		s := newVerifiedStore(t)
		s.send(newSales("second", 20, 35*time.Hour)...)
		s.sendForCodes(false, rejected)
		s.advanceTo(3 * oneDay)
		_, err := s.CloseDay(getTestDay(1), ControlTotals{RefundCents: new(int64(100))}, localCaller)
		s.requireNoError(err)
		s.settle()
		if !s.isFlagged(0) {
			t.Errorf("day 0 is exact with a rejected %s on day 1, whose totals show a missing refund", name)
		}
		s.send(newReturn("return", "first-0", 36*time.Hour, 100))
		s.settle()
		s.requireUnverifiedDays("")
	}
}

// The input is that of an ordinary restart.
func TestRefundThatADowntimeDropsFlagsItsSaleWithoutTotals(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without the refund of its sale`) {
		return
	}
	if !newStoreAfterDowntime(t).isFlagged(0) {
		t.Error("day 0 is exact without the refund of its sale")
	}
}

func TestFailedSaveOfAVoidFlagsTheSaleOfItsReturn(t *testing.T) {
	s := newVerifiedStore(t)
	s.setCorrectionWindow(4)
	s.advanceTo(3*oneDay + 12*time.Hour)
	s.send(newReturn("return", "first-0", 3*oneDay+12*time.Hour, 100))
	s.advanceTo(6*oneDay + 12*time.Hour)
	s.disk.FailWrites(s.disk.GetWriteCount()+1, s.disk.GetWriteCount()+1)
	void := newVoid("void", "return", 6*oneDay+12*time.Hour)
	if _, err := s.Ingest(encodeLines(t, append(newSales("failed", 1, 6*oneDay), void)), false); err == nil {
		t.Fatal("Ingest has succeeded, expected a failed write")
	}
	s.advanceTo(8 * oneDay)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact with the voided return")
	}
}
