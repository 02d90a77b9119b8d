package gateway

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

var localCaller = CloseOptions{IsCallerLocal: true}

func (s *testStore) closeWithTotals(offset int, salesCents, refundCents, footfall int64) DayClose {
	s.t.Helper()
	totals := ControlTotals{SalesCents: &salesCents, RefundCents: &refundCents, Footfall: &footfall}
	result, err := s.CloseDay(getTestDay(offset), totals, localCaller)
	s.requireNoError(err)
	return result
}

func TestControlTotalMismatchIsAGapUntilTheTotalsAgree(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 40, 9*time.Hour)
	s.send(sales[:20]...)
	if _, err := s.CloseDay(getTestDay(0), ControlTotals{}, localCaller); refusal.GetCode(err) != refusal.Conflict {
		t.Errorf("closing a day that has not ended: %v", err)
	}
	s.advanceTo(oneDay)
	if !s.closeWithTotals(0, 4000, 0, 40).HasMismatch {
		t.Error("the reply has no mismatch")
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.send(sales[20:]...)
	s.requireGaps("control_total_mismatch 0..0")
	s.advanceTo(oneDay + time.Hour)
	s.requireGaps("")
	if !s.closeWithTotals(0, 4001, 0, 40).HasMismatch || s.closeWithTotals(0, 4000, 0, 40).HasMismatch {
		t.Error("later control totals did not replace earlier ones")
	}
}

func TestControlTotalsMayCountVoidsAsCancellationsOrAsRefunds(t *testing.T) {
	s := newTestStore(t)
	s.send(append(newSales("a", 20, 9*time.Hour), newVoid("early", "a-0", 9*time.Hour))...)
	s.advanceTo(12 * time.Hour)
	s.settle()
	s.send(newVoid("late", "a-1", 12*time.Hour))
	s.advanceTo(oneDay)
	for totals, expected := range map[[3]int64]bool{
		{1900, 100, 19}: false, {1800, 0, 18}: false, {2000, 200, 20}: false, {2000, 0, 20}: true,
	} {
		if result := s.closeWithTotals(0, totals[0], totals[1], totals[2]); result.HasMismatch != expected {
			t.Errorf("totals %v: %+v", totals, result)
		}
	}
}

func TestReportedReceiptIsAGapUntilItArrivesOrIsResolved(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	for range 2 {
		_, err := s.ReportRejections([]RejectedReceipt{{ID: "a-0", Day: getTestDay(-2)}, {ID: "row", Day: getTestDay(-90)}})
		s.requireNoError(err)
	}
	if count := s.GetStatus().RejectedCount; count != 2 {
		t.Errorf("rejected_count = %d", count)
	}
	s.send(newSales("a", 1, -2*oneDay)...)
	s.requireGaps("rejected_transactions -90..-90")
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireGaps("rejected_transactions -90..-90")
	if withholding := s.GetStatus().Withholding; !daySet(withholding).contains(getTestDay(-2)) {
		t.Errorf("the gap ended, and the day of its unreleased sale is not in %v", withholding)
	}
	_, err := s.ResolveRejections([]string{"row"})
	s.requireNoError(err)
	s.advanceTo(11 * time.Hour)
	s.requireGaps("no_transactions -1..-1")
}

func TestSingleRejectionsDoNotRewriteTheRejectedFile(t *testing.T) {
	s := newTestStore(t)
	s.sendForCodes(false, newSales("old", 1000, -40*oneDay)...)
	before := s.disk.CopyFiles()[rejectedName]
	for index := range 50 {
		s.sendForCodes(false, newSales(fmt.Sprint("single", index), 1, -41*oneDay)...)
	}
	s.sendForCodes(true, newSales("old", 7, -40*oneDay)...)
	if !bytes.Equal(before, s.disk.CopyFiles()[rejectedName]) {
		t.Error("the file was rewritten")
	}
	for range 2 { // From the log, and then from the snapshot that precedes the settle's checkpoint.
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		if count := s.GetStatus().RejectedCount; count != 1043 {
			t.Errorf("rejected_count = %d, expected 1043", count)
		}
		s.send(newSales("a", 20, 0)...)
		s.settle()
	}
}

func TestListTransactionsPagesThroughTheLog(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", pageRecordCount+5, -oneDay)...)
	s.send(append(newSales("b", 3, -2*oneDay), newReturn("r", "b-0", 0, 40))...)
	days := []cell.Day{getTestDay(-1), getTestDay(0)}
	first, err := s.ListTransactions(days, 0)
	s.requireNoError(err)
	second, err := s.ListTransactions(days, first.NextCursor)
	s.requireNoError(err)
	expected := RecordedTransaction{ID: "r", Type: "return", Time: testStart, OriginalID: "b-0", Units: 1, AmountCents: 40}
	if len(first.Transactions) != pageRecordCount || second.NextCursor != 0 || second.Transactions[5] != expected {
		t.Errorf("the first page has %d transactions, and the second is %+v", len(first.Transactions), second)
	}
	if _, err := s.ListTransactions(days, first.NextCursor+1); refusal.GetCode(err) != refusal.Invalid {
		t.Errorf("a cursor inside a record: %v", err)
	}
}

func TestControlTotalsAreKeptFieldByField(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, 9*time.Hour)...)
	s.advanceTo(oneDay)
	for _, step := range []struct {
		totals   ControlTotals
		expected string
	}{
		{ControlTotals{SalesCents: new(int64(2300))}, "true [sales_cents] map[sales_cents:300]"},
		{ControlTotals{RefundCents: new(int64(0))}, "true [sales_cents] map[sales_cents:300]"},
		{ControlTotals{SalesCents: new(int64(2000))}, "false [] map[]"},
	} {
		result, err := s.CloseDay(getTestDay(0), step.totals, localCaller)
		s.requireNoError(err)
		if actual := fmt.Sprint(result.HasMismatch, result.DifferingFields, result.Differences); actual != step.expected {
			t.Errorf("got %s, expected %s", actual, step.expected)
		}
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.send(newSales("resent", 1, 9*time.Hour)...)
	s.settle()
	s.requireGaps("control_total_mismatch 0..0")
}

func TestControlTotalsMayCountAVoidAfterMidnightOnEitherDay(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		s := newTestStore(t)
		_, midnight := s.engine.store.Calendar.GetDayBounds(getTestDay(0))
		dayEnd := midnight.Sub(testStart)
		s.advanceTo(dayEnd - time.Minute)
		s.send(newSales("a", 20, dayEnd-8*time.Minute)...)
		if isReleased {
			s.settle()
		}
		s.advanceTo(dayEnd + 3*time.Minute)
		s.send(append(newSales("b", 20, dayEnd+time.Minute), newVoid("void", "a-0", dayEnd+2*time.Minute))...)
		if s.closeWithTotals(0, 2000, 0, 20).HasMismatch || !s.closeWithTotals(0, 2100, 0, 21).HasMismatch {
			t.Errorf("isReleased %v: the sale's day does not agree with exactly its 20 sales", isReleased)
		}
		s.advanceTo(dayEnd + oneDay)
		for refundCents, expected := range map[int64]bool{0: false, 100: false, 200: true} {
			if result := s.closeWithTotals(1, 2000, refundCents, 20); result.HasMismatch != expected {
				t.Errorf("isReleased %v, refund_cents %d: %+v", isReleased, refundCents, result)
			}
		}
	}
}

// See journal/bugs/coverage.md#removed-closure-hides-outage.
func TestNewDiskKeepsTheControlTotalsOfARemovedClosure(t *testing.T) {
	s := newTestStore(t)
	closure := cell.DayRange{First: getTestDay(2), Last: getTestDay(2)}
	s.editStore(func(store *chain.Store) { store.Closures = []cell.DayRange{closure} })
	s.tradePattern("TTmT")
	_, err := s.CloseDay(closure.First, ControlTotals{Footfall: new(int64(salesByKind['m'][0]))}, CloseOptions{})
	s.requireNoError(err)
	s.advanceTo(4*oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.editStore(func(store *chain.Store) { store.Closures = nil })
	s.advanceTo(4*oneDay + 9*time.Hour)
	s.requireGaps("gateway_replaced 4..4")
}

func TestCentralClearingDoesNotShowLateSale(t *testing.T) {
	clearAfter := func(lateSaleCount int) *wire.Summary {
		s := newTestStore(t)
		for _, offset := range []time.Duration{0, 1, 2, 3, 5} {
			s.advanceTo(offset*oneDay + time.Hour)
			s.send(newSales(fmt.Sprint(offset), 30, offset*oneDay+time.Hour)...)
		}
		s.advanceTo(6*oneDay + time.Hour)
		s.requireGaps("no_transactions 4..4")
		for index := range lateSaleCount {
			s.send(newSales(fmt.Sprint("late", index), 1, time.Duration(4-index)*oneDay+time.Hour)...)
		}
		for range 2 {
			s.requireNoError(s.ClearListedGaps(&wire.DayRange{Last: int32(cell.MaxDay)}))
		}
		s.requireGaps("cleared_silence 4..4")
		if !newSummaryBuilder(s.published).withholding.contains(getTestDay(4)) {
			t.Error("the cleared day looks complete before the next run")
		}
		return s.published
	}
	if quiet, late := clearAfter(0), clearAfter(2); !proto.Equal(quiet, late) {
		t.Errorf("late sales changed the summary from %v to %v", quiet, late)
	}
}
