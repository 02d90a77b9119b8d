package privacy_test

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

func TestLinkedReturnsKeepReserveOfReturners(t *testing.T) {
	s := newTestStore(t)
	first, second := s.addSales(5, "7 10:00", "d0c0"), s.addSales(5, "7 10:00", "d0c0")
	s.advanceClock("9 10:00")
	s.addReturns(9, "9 10:00", first, "d0c0")
	s.addReturns(10, "9 10:00", second, "d0c0")
	s.advanceClock("9 12:00")
	s.expectCells(cell.ViewRefundsPaid)
	s.addReturns(1, "9 12:00", first, "d0c0")
	s.advanceClock("9 13:05")
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=1000 refunds=1000 footfall=10")
	s.addReturns(1, "9 13:05", first, "d0c0")
	s.buffer.Prune(first.Day + 1)
	if actual := s.buffer.GetEarliestPendingDay(); actual != first.Day {
		t.Errorf("the earliest pending day is %s, expected %s", actual, first.Day)
	}
	s.advanceClock("10 06:05")
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=1000 refunds=2100 footfall=10")
	s.expectCells(cell.ViewRefundsPaid, "9 refunds=2100")
}

func TestRefundsReviseDayCellUnderThresholdOrByConfiguration(t *testing.T) {
	for refundsByDay, counts := range map[bool][2]int{false: {9, 3}, true: {12, 0}} {
		s := newTestStore(t)
		s.catalog.Privacy.RefundsByDay = refundsByDay
		sale := s.addSales(10, "7 10:00", "d0c0")
		s.advanceClock("9 10:00")
		s.addSales(10, "9 10:00", "d1c0")
		s.addReturns(counts[0], "9 10:00", sale, "d0c0")
		s.isAnonymous = true
		s.addReturns(counts[1], "9 10:00", sale, "d0c0")
		s.advanceClock("10 06:05")
		s.expectCells(cell.ViewPartition,
			"7T10 d0c0 sales=1000 footfall=10", "7 refunds=1200", "9T10 d1c0 sales=1000 footfall=10")
		s.expectCells(cell.ViewRefundsPaid, "9 refunds=1200")
	}
}

func TestRefundOnDayUnderThresholdIsPostedLateByReturnDay(t *testing.T) {
	s := newTestStore(t)
	sale := s.addSales(10, "7 10:00", "d0c0")
	s.advanceClock("9 10:00")
	s.addReturns(1, "9 10:00", sale, "d0c0")
	s.addTradingDay("10")
	s.expectStatus("withheld [9 10] posted [] crossed []")
	s.advanceClock("11 06:05")
	s.expectCells(cell.ViewRefundsPaid, "10 refunds=100")
	s.expectStatus("withheld [11] posted [9 10] crossed [9]")
}

func TestRefundOfFoldedSaleGoesUnderItsDailyCategory(t *testing.T) {
	s := newTestStore(t)
	s.advanceClock("7 12:00")
	s.addFoldedDay()
	s.addReturns(30, "7 12:00", s.addSales(1, "7 10:00", "d0c1"), "d0c1")
	s.advanceClock("8 06:04")
	s.expectCells(cell.ViewRefundsPaid)
	s.advanceClock("8 06:05")
	s.expectCells(cell.ViewPartition, "7T10 sales=1700 footfall=17", "7T11 d0 sales=1600 footfall=16", "7 refunds=3000")
	s.expectCells(cell.ViewBreakdownIn, "7 d0c1 sales=1700 refunds=3000", "7 d0c2 sales=1600")
	s.expectCells(cell.ViewBreakdownOut, "7 d0 sales=-1600", "7 sales=-1700 refunds=-3000")
}

func TestReturnerWhoseRefundIsReversedDoesNotCount(t *testing.T) {
	s := newTestStore(t)
	sale := s.addSales(10, "7 10:00", "d0c0")
	for range 9 {
		refund := s.buildTransaction("7 11:00", "d0c0")
		s.buffer.AddReturn(refund, sale)
		refund.Lines[0].AmountCents = -100
		s.buffer.AddReturn(refund, sale)
	}
	s.addReturns(1, "7 11:00", sale, "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=1000 footfall=10", "7 refunds=100")
}

func TestVoidCancelsUnreleasedSaleAndRefundsReleasedOneAsTotal(t *testing.T) {
	s := newTestStore(t)
	var sales []*basket.Transaction
	for range 11 {
		sales = append(sales, s.addSales(1, "7 10:00", "d0c0"))
	}
	if !voidSale(s.buffer, s.buildTransaction("7 10:01"), sales[0]) {
		t.Fatal("a pending sale was not cancelled")
	}
	s.settleStore()
	for _, sale := range sales[1:] {
		if voidSale(s.buffer, s.buildTransaction("7 10:02"), sale) {
			t.Fatal("a released sale was cancelled")
		}
	}
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=1000 footfall=10", "7 refunds=1000")

	// A day cell with only refunds does not cover a sale.
	s.addSales(1, "7 11:00", "d1c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7 sales=1100 refunds=1000 footfall=11")
}

func TestReturnedBasketLeavesAsOneTotal(t *testing.T) {
	categories := []string{"d0c0", "d0c1", "d1c0"}
	for _, linesPerReturn := range []int{1, len(categories)} {
		s := newTestStore(t)
		returned, other := s.addSales(5, "7 10:00", categories...), s.addSales(5, "7 10:00", categories...)
		s.advanceClock("9 10:00")
		for lines := range slices.Chunk(categories, linesPerReturn) {
			s.buffer.AddReturn(s.buildTransaction("9 10:00", lines...), returned)
		}
		s.addReturns(10, "9 10:00", other, "d0c0")
		s.advanceClock("10 06:05")
		s.expectCells(cell.ViewPartition, "7 refunds=300",
			"7T10 d0c0 sales=1000 refunds=1000 footfall=10", "7T10 d0c1 sales=1000", "7T10 d1c0 sales=1000")
	}
}
