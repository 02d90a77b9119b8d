package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestVoidOfAReturnFromAfterARestoreIsNoGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(oneDay + 5*time.Hour)
	s.send(newReturn("r", "", oneDay+5*time.Hour, 50))
	s.tradeOnDay(2)
	s.send(newSales("d1", 20, oneDay+time.Hour)...)
	s.closeWithTotals(1, 2000, 50, 20)
	s.requireGaps("")
	s.send(newVoid("v", "r", 2*oneDay+time.Hour))
	s.tradeOnDay(3)
	s.requireUnverifiedDays("0..0")
	s.requireGaps("")
}

func TestTotalsOfARejectedReturnsDayEndTheGapOfItsSale(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.closeWithTotals(0, 2000, 0, 20)
	s.sendMalformed("r", "return", "d0-0")
	s.send(newReturn("corrected", "d0-0", oneDay+time.Hour, 10))
	s.tradeOnDay(2)
	s.requireGaps("rejected_transactions 0..1")
	s.closeWithTotals(1, 2000, 10, 20)
	s.requireGaps("")
	for offset := 3; offset < s.catalog.CorrectionWindowDays+5; offset++ { // The entry is evicted.
		s.tradeOnDay(offset)
	}
	s.requireGaps("")
}

// requireExactNetOfFirstDay settles after day 1, and requires that day 0 has expectedCents and that no day is a gap.
func (s *testStore) requireExactNetOfFirstDay(expectedCents int64) {
	s.t.Helper()
	s.tradeOnDay(1)
	s.requireGaps("")
	if sum := s.sumCentralDay(0); sum[cell.SalesCents]-sum[cell.RefundCents] != expectedCents {
		s.t.Errorf("day 0 has net sales of %d cents, expected %d", sum[cell.SalesCents]-sum[cell.RefundCents], expectedCents)
	}
}

func TestTwoVoidsOfASharedIDVoidBothExchanges(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(6 * time.Hour)
	s.send(newSale("x", 2*time.Hour, 700), newReturn("x/2", "", 2*time.Hour, 300))
	s.send(newVoid("second", "x", 5*time.Hour))
	s.sendForCodes(false, newSale("x", 4*time.Hour, 50), newReturn("x/2", "", 4*time.Hour, 20))
	s.sendForCodes(false, newVoid("first", "x", 3*time.Hour))
	s.resubmitConflicts()
	s.requireExactNetOfFirstDay(2000)
}

func TestResubmittedVoidMovesToALaterConflict(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(6 * time.Hour)
	for index, transaction := range []simulate.Transaction{
		newSale("x", 2*time.Hour, 1), newSale("x", 3*time.Hour, 100), newVoid("v", "x", 5*time.Hour),
		newSale("x", 4*time.Hour, 5000),
	} {
		s.sendForCodes(false, transaction)
		_, err := s.Resubmit(ResubmitOptions{IDSuffix: fmt.Sprint("-", index)})
		s.requireNoError(err)
	}
	s.requireExactNetOfFirstDay(2101)
}

func TestLateBuyersCountAcrossARestart(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	late := newSales("late", 10, time.Hour)
	s.send(late[:9]...)
	for range 2 { // The first start saves a checkpoint that follows the sales.
		s.restart(s.disk.CopyFiles())
		s.syncCentral()
	}
	isListed := func() bool {
		s.syncCentral()
		return newSummaryBuilder(s.central.Summary).withholding.contains(getTestDay(0))
	}
	if isListed() {
		t.Fatal("day 0 is listed with 9 late buyers, expected only with 10")
	}
	s.send(late[9])
	if !isListed() {
		t.Error("day 0 is not listed with 10 late buyers")
	}
}

func TestSaleDayOfARejectedReturnStaysInexactAfterADiskLoss(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.sendMalformed("r", "return", "d0-0")
	s.tradeOnDay(2)
	s.replaceDisk(nil)
	s.syncCentral()
	s.closeWithTotals(0, 2000, 0, 20)
	s.tradeOnDay(3)
	if !s.hasGapOnDay(0) && !s.listUnverifiedDays().contains(getTestDay(0)) {
		t.Errorf("day 0 is exact without the rejected return; gaps are %q", s.formatGaps())
	}
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(0, "0 inexact")
	journal := []simulate.Transaction{newReturn("r", "d0-0", oneDay+time.Hour, 10)}
	for offset := range 4 {
		journal = append(journal, newSales(fmt.Sprint("d", offset), 20, time.Duration(offset)*oneDay+time.Hour)...)
	}
	s.replayWithCounts(journal)
	s.requireRefunds(0, "10")
}

func TestVoidWithLinesVoidsAnExchangeThatPrecedesTheOwnerOfItsID(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(6 * time.Hour)
	s.send(newSale("x", 4*time.Hour, 100))
	s.sendForCodes(false, newSale("x", 2*time.Hour, 1), newReturn("x/2", "", 2*time.Hour, 10))
	s.sendForCodes(false, newVoidWithLines("v", "x", 3*time.Hour, 1))
	s.resubmitConflicts()
	s.requireExactNetOfFirstDay(2100)
}
