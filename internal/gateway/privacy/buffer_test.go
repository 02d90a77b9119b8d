package privacy_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

func TestHourFoldsFromFineToCoarse(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	s.addSales(20, "7 10:00", "d0c0")
	s.addSales(9, "7 10:00", "d0c1")
	s.addSales(2, "7 10:00", "d0c2")
	s.addSales(5, "7 10:00", "d1c0")
	s.addSales(5, "7 10:00", "d2c0")
	s.addSales(10, "7 11:00", "d0c0")
	s.advanceClock("7 11:04")
	s.expectCells(cell.ViewPartition)
	s.advanceClock("7 11:05")
	s.expectCells(cell.ViewPartition, "7T10 sales=1000", "7T10 d0 sales=1100", "7T10 d0c0 sales=2000 footfall=41")
}

func TestSmallRestTakesSmallestPart(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	s.addSales(20, "7 10:00", "d0c0")
	s.addSales(11, "7 10:00", "d1c0")
	s.addSales(1, "7 10:00", "d2c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 sales=1200", "7T10 d0c0 sales=2000 footfall=32")
}

func TestShopperWhoseLinesNetToZeroDoesNotCount(t *testing.T) {
	for name, category := range map[string]string{"in one category": "d0c0", "across categories": "d0c1"} {
		for _, isSeparateBasket := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", separate basket ", isSeparateBasket), func(t *testing.T) {
				s := newTestStore(t)
				for range 9 {
					scan, reversal := s.buildTransaction("7 10:00", "d0c0"), s.buildTransaction("7 10:00", category)
					reversal.Shopper, reversal.Lines[0].AmountCents = scan.Shopper, -100
					if isSeparateBasket {
						s.buffer.AddSale(scan)
					} else {
						reversal.Lines = append(reversal.Lines, scan.Lines...)
					}
					s.buffer.AddSale(reversal)
				}
				s.addSales(1, "7 10:00", "d0c0")
				s.settleStore()
				s.expectCells(cell.ViewPartition)
			})
		}
	}
}

func TestExpiredSalesAreReducedToSums(t *testing.T) {
	s := newTestStore(t)
	s.addSales(4, "7 09:00", "d1c0")
	s.isAnonymous = true
	s.addSales(500, "7 10:00", "d0c0", "d1c0")
	s.advanceClock("20 10:00")
	s.buffer.Prune(getJanuaryDay(8))
	if size := len(s.buffer.AppendSnapshot(nil)); size > 200 || s.buffer.GetEarliestPendingDay() <= cell.MaxDay {
		t.Fatalf("the snapshot has %d bytes, and raw data from %s is needed", size, s.buffer.GetEarliestPendingDay())
	}
	s.expectStatus("withheld [7 20] posted [] crossed []")
	s.buffer, s.isAnonymous = restartBuffer(t, s.buffer, s.catalog), false
	s.addSales(6, "20 10:00", "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "20 sales=101000 footfall=510")
}

func TestArrivalsDuringRunAreRecordedAfterIt(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	closedSale, openSale := s.addSales(20, "7 10:00", "d0c0"), s.addSales(11, "7 11:00", "d0c0")
	options := privacy.RunOptions{Now: s.parseTime("7 11:05")}
	s.buffer.DeferArrivals(&options)
	var running sync.WaitGroup
	running.Go(func() { s.runBuffer(options) })
	newSale := s.addSales(11, "7 10:00", "d1c0")
	if s.buffer.CancelSale(closedSale) || !s.buffer.CancelSale(openSale) || !s.buffer.CancelSale(newSale) {
		t.Error("the cancellable sales are not those that the run cannot release")
	}
	running.Wait()
	s.buffer.ApplyArrivals()
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=2000 footfall=20")
	s.settleStore()
	s.expectCells(cell.ViewPartition,
		"7T10 d0c0 sales=2000 footfall=20", "7T10 d1c0 sales=1000 footfall=10", "7T11 d0c0 sales=1000 footfall=10")
}

func TestUnlinkedReturnsAndSalesDoNotPadEachOther(t *testing.T) {
	s := newTestStore(t)
	s.addSales(9, "7 10:00", "d0c0")
	s.addReturns(9, "7 10:00", nil, "d0c0")
	s.advanceClock("7 23:00")
	s.expectCells(cell.ViewPartition)
	s.addReturns(1, "7 10:00", nil, "d0c0")
	s.advanceClock("8 12:00")
	s.expectCells(cell.ViewPartition, "7T10 d0c0 refunds=1000")
}

func TestRepeatedSettlesRetractOnceAndRedirectReturns(t *testing.T) {
	s := newTestStore(t)
	s.addSales(20, "7 10:00", "d0c0")
	sale := s.addSales(10, "7 10:00", "d1c0")
	s.settleStore()
	s.addSales(1, "7 10:00", "d0c0")
	if cells := s.settleStore().Cells; len(cells) != 2 || !cells[0].Values.IsEmpty() {
		t.Fatalf("release is %v, expected a retraction and a span cell", cells)
	}
	s.addSales(1, "7 10:00", "d0c0")
	s.settleStore()
	s.addSales(10, "7 10:00", "d1c0")
	s.addReturns(1, "7 11:00", sale, "d1c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=2000 footfall=30", "7T10 d1c0 sales=1000 footfall=10",
		"7 sales=1200 refunds=100 footfall=2")
	if cells := s.settleStore().Cells; len(cells) > 0 {
		t.Errorf("a settle with nothing pending changed %v", cells)
	}
}

func TestAnonymousBasketsCountOnlyWhenConfigured(t *testing.T) {
	s := newTestStore(t)
	s.isAnonymous = true
	s.addSales(60, "7 10:00", "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition)
	s.expectStatus("withheld [7] posted [] crossed []")
	if withheld := s.buffer.GetWithheld(); !s.buffer.LacksShopperIDs() || withheld[cell.Footfall] != 60 {
		t.Fatalf("withheld values are %v, expected 60 baskets withheld for lack of ids", withheld)
	}
	s.catalog = s.catalog.Clone()
	s.catalog.Privacy.DistinctAnonymous = true
	s.buffer.SetCatalog(s.catalog, 0)
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d0c0 sales=6000 footfall=60")
}

func TestMostlyIdentifiedBasketsDoNotReportMissingIDs(t *testing.T) {
	for identifiedCount, expected := range map[int]bool{9: false, 6: false, 3: true} {
		s := newTestStore(t)
		s.addSales(identifiedCount, "7 10:00", "d0c0")
		s.isAnonymous = true
		s.addSales(11-identifiedCount, "7 10:00", "d0c0")
		s.settleStore()
		if actual := s.buffer.LacksShopperIDs(); actual != expected {
			t.Errorf("with %d of 11 baskets identified, LacksShopperIDs is %t", identifiedCount, actual)
		}
	}
}

// addFoldedDay adds two hours in which d0c1 and d0c2 are each under k.
func (s *testStore) addFoldedDay() {
	for _, tillTime := range []string{"7 10:00", "7 11:00"} {
		s.addSales(8, tillTime, "d0c1")
		s.addSales(8, tillTime, "d0c2")
	}
}

func TestBreakdownIsReleasedOnceAndRetractedWithItsSource(t *testing.T) {
	s := newTestStore(t)
	s.addFoldedDay()
	s.settleStore()
	s.expectCells(cell.ViewBreakdownIn)
	s.advanceClock("8 06:05")
	s.addFoldedDay()
	s.settleStore()
	s.expectCells(cell.ViewPartition,
		"7T10 sales=1600 footfall=16", "7T10 d0 sales=1600 footfall=16", "7T11 d0 sales=3200 footfall=32")
	s.expectCells(cell.ViewBreakdownIn, "7 d0c1 sales=1600", "7 d0c2 sales=1600")
	s.expectCells(cell.ViewBreakdownOut, "7 sales=-1600", "7 d0 sales=-1600")

	// In a day that an earlier release folded, every row can be a rest of department.
	day := getJanuaryDay(7)
	s.released[day] = slices.DeleteFunc(s.released[day], func(c cell.Cell) bool { return c.Product == cell.RestOfStore })
	for index := range s.released[day] {
		if c := &s.released[day][index]; c.View == cell.ViewBreakdownOut {
			c.Values[cell.SalesCents], c.Values[cell.Units] = -3200, -32
		}
	}
	s.addSales(1, "7 10:00", "d0c1")
	s.settleStore()
	s.expectCells(cell.ViewBreakdownIn)
	s.expectCells(cell.ViewBreakdownOut)
}

func TestRetractionSparesBreakdownIfItCan(t *testing.T) {
	s := newTestStore(t)
	s.addFoldedDay()
	s.addSales(30, "7 10:00", "d1c0")
	s.addSales(30, "7 12:00", "d1c0")
	s.advanceClock("8 06:05")
	s.addSales(1, "7 10:00", "d0c1")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 sales=4600 footfall=46", "7T11 d0 sales=1600 footfall=16",
		"7 sales=3100 footfall=31")
	s.expectCells(cell.ViewBreakdownIn, "7 d0c1 sales=1600", "7 d0c2 sales=1600", "7 d1c0 sales=3000")
}

func TestNewBufferContinuesOverAdoptedCells(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	sale := s.addSales(5, "7 10:00", "d0c0")
	s.addSales(5, "7 10:00", "d0c1")
	s.addSales(20, "7 10:00", "d1c0")
	lostSale := s.buildTransaction("6 10:00", "d0c0")
	s.settleStore()

	s.buffer = privacy.NewBuffer(s.catalog, 0)
	s.addReturns(1, "7 11:00", sale, "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d0 sales=1000", "7 refunds=100", "7T10 d1c0 sales=2000 footfall=30")

	s.addReturns(1, "7 11:00", lostSale, "d0c0")
	s.buffer.AddCorrection(sale.Day, cell.Values{cell.SalesCents: 7, cell.RefundCents: 5, cell.Footfall: 3},
		basket.Amount{Cents: 5})
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 d1c0 sales=2000 footfall=30", "7 sales=1007 refunds=205 footfall=3")
	s.expectCells(cell.ViewRefundsPaid, "7 refunds=205")

	s.buffer.AddUnbookedRefund(sale.Day, basket.Amount{Cents: 30, Units: 1})
	s.settleStore()
	s.expectCells(cell.ViewRefundsPaid, "7 refunds=235")
}

func TestReleasedThroughCoversOnlyEndedHours(t *testing.T) {
	s := newTestStore(t)
	for _, test := range []struct {
		now, expected string
		isForced      bool
	}{
		{"7 11:04", "7 10:00", false}, {"7 11:05", "7 11:00", false},
		{"7 11:59", "7 11:00", true}, {"8 00:00", "8 00:00", true},
	} {
		actual := s.runBuffer(privacy.RunOptions{Now: s.parseTime(test.now), IsSettle: test.isForced}).ReleasedThrough
		if !actual.Equal(s.parseTime(test.expected)) {
			t.Errorf("%+v: ReleasedThrough is %s", test, actual)
		}
	}
	if !s.buffer.IsRunDue(s.parseTime("7 12:00")) {
		t.Error("no run is due after the clock went back")
	}
}

var errUnreadable = errors.New("unreadable")

type unreadableCells struct{ privacy.MemoryCells }

func (unreadableCells) GetDay(cell.Day) ([]cell.Cell, error) { return nil, errUnreadable }

func TestRunReleasesNothingAfterReadError(t *testing.T) {
	s := newTestStore(t)
	s.addSales(10, "7 10:00", "d0c0")
	release, err := s.buffer.Run(privacy.RunOptions{Now: s.now, IsSettle: true}, unreadableCells{})
	if !errors.Is(err, errUnreadable) || len(release.Cells) > 0 {
		t.Errorf("Run returned %v, %v; expected no cells and errUnreadable", release.Cells, err)
	}
}
