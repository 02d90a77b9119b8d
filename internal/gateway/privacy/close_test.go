package privacy_test

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// addTradingDay adds two parts at 20:00 on a day of January, and advances the clock to that time.
func (s *testStore) addTradingDay(day string) {
	s.advanceClock(day + " 20:00")
	s.addSales(20, day+" 20:00", "d0c0")
	s.addSales(11, day+" 20:00", "d1c0")
}

func TestReserveAbsorbsLastAndLateShoppersAtClose(t *testing.T) {
	s := newTestStore(t)
	s.addFirstHour("7")
	s.addTradingDay("7")
	s.advanceClock("7 21:30")
	s.addSales(2, "7 21:30", "d2c0")
	s.addReturns(1, "7 21:30", nil, "d2c1")
	s.advanceClock("8 01:00")
	s.addSales(30, "8 01:00", "d0c0") // The next day's sales are no reserve for this one.
	s.advanceClock("8 06:04")
	s.addSales(1, "7 23:59", "d2c0")
	s.expectCells(cell.ViewPartition, "7T20 d0c0 sales=2000 footfall=31")
	s.expectStatus("withheld [7 8] posted [] crossed []")
	s.advanceClock("8 06:05")
	s.expectCells(cell.ViewPartition, "7T20 d0c0 sales=2000 footfall=31", "7 sales=1400 refunds=100 footfall=3")
	s.expectCells(cell.ViewRefundsPaid, "7 refunds=100")
	s.expectStatus("withheld [8] posted [] crossed []")
}

func TestEarlyCloseReleasesReserveAndSurvivesRestart(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	s.advanceClock("8 00:01")
	s.runBuffer(privacy.RunOptions{Now: s.now, CloseDays: []cell.Day{getJanuaryDay(7)}})
	s.expectCells(cell.ViewPartition, "7T20 d0c0 sales=2000 footfall=31", "7T20 d1c0 sales=1100")
	s.expectStatus("withheld [] posted [] crossed []")
	s.buffer = restartBuffer(t, s.buffer, s.catalog)
	s.addSales(1, "7 23:00", "d2c0")
	s.advanceClock("8 01:05")
	s.expectStatus("withheld [8] posted [7] crossed [7]")
}

func TestSettledDayClosesAtItsEndUnlessItTradesAgain(t *testing.T) {
	for saleCount, expected := range []string{"withheld [] posted [] crossed []", "withheld [7] posted [] crossed []"} {
		s := newTestStore(t)
		s.addTradingDay("7")
		s.settleStore()
		s.addSales(saleCount, "7 20:00", "d0c0")
		s.advanceClock("8 00:05")
		s.expectStatus(expected)
	}
}

func TestSaleAfterCloseIsBookedOnNextDayThatCloses(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	s.addTradingDay("8")
	s.addTradingDay("9")
	s.addFirstHour("9")
	late := s.addSales(1, "7 20:00", "d0c0")
	s.addSales(10, "8 09:00", "d2c0") // These have k shoppers, and revise their own day.
	s.advanceClock("9 21:05")
	s.expectStatus("withheld [9] posted [7] crossed [7 8]")
	s.addReturns(1, "9 21:05", late, "d0c0")
	s.advanceClock("10 06:05")
	s.expectStatus("withheld [10] posted [7 9] crossed [7 8]")
	s.expectCells(cell.ViewPartition,
		"7T20 d0c0 sales=2000 footfall=31", "7T20 d1c0 sales=1100",
		"8T20 d0c0 sales=2000 footfall=31", "8T20 d1c0 sales=1100", "8T9 sales=1000 footfall=10",
		"9T20 d0c0 sales=2000 footfall=31", "9 sales=1200 refunds=100 footfall=1")
}

func TestMissedCloseComesBeforeIdleTimeout(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	s.addTradingDay("8")
	s.addSales(1, "7 20:00", "d0c0")
	s.runBuffer(privacy.RunOptions{Now: s.parseTime("12 12:00")})
	s.expectStatus("withheld [] posted [7 8] crossed [7]")
}

func TestDaysUnderThresholdAreBookedWhereTheyReachIt(t *testing.T) {
	s := newTestStore(t)
	for _, day := range []string{"7", "8", "11"} {
		s.advanceClock(day + " 10:00")
		s.addSales(4, day+" 10:00", "d0c0")
	}
	s.expectStatus("withheld [7 8 11] posted [] crossed []")
	s.advanceClock("12 06:05")
	s.expectCells(cell.ViewPartition, "11 sales=1200 footfall=12")
	s.expectCells(cell.ViewBreakdownIn, "11 d0c0 sales=1200")
	s.expectStatus("withheld [12] posted [7 8 11] crossed [7 8 9 10]")
}

func TestForcedReleaseBooksRemainderOnItsOwnDay(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	s.addTradingDay("8")
	s.addFirstHour("8")
	s.addSales(1, "7 20:00", "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T20 d0c0 sales=2000 footfall=31", "7 sales=1200 footfall=1",
		"8T20 d0c0 sales=2000 footfall=31", "8T20 d1c0 sales=1100")
	s.expectStatus("withheld [] posted [] crossed []")
}

func TestOnlySettleBooksOnEarlierDay(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	s.advanceClock("8 10:00")
	s.addSales(3, "8 10:00", "d0c0")
	s.advanceClock("11 10:00")
	s.expectStatus("withheld [8 11] posted [] crossed []")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T20 d0c0 sales=2000 footfall=31", "7 sales=1400 footfall=3")
	s.expectStatus("withheld [] posted [7 8] crossed [7]")
}

func TestArrivingDayIsLeftWhole(t *testing.T) {
	s := newTestStore(t)
	s.addSales(10, "3 10:00", "d0c0")
	s.addSales(10, "2 10:00", "d0c0")
	s.runBuffer(privacy.RunOptions{Now: s.now, ArrivingDay: new(getJanuaryDay(2))})
	s.expectCells(cell.ViewPartition, "3T10 d0c0 sales=1000 footfall=10")
	s.expectStatus("withheld [2 6 7] posted [] crossed []")
}
