package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// newLaneStoreWithEndedDays has 40 sales of 100 cents on each of days 0 and 1.
func newLaneStoreWithEndedDays(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
	s.syncCentral()
	return s
}

func (s *laneStore) recoverAndReport() { s.replaceAndReport(false) }

func (s *laneStore) takeOverAndReport() { s.replaceAndReport(true) }

func (s *laneStore) replaceAndReport(hasCopy bool) {
	replacementTime := s.clock.now.Sub(testStart) + time.Hour
	s.replaceAt(replacementTime, hasCopy)
	s.reportUntil(replacementTime+oneDay, s.a, s.b)
	s.syncCentral()
}

func TestCorrectedRefundTotalsFlagNoDayAfterATakeover(t *testing.T) {
	s := newLaneStoreWithEndedDays(t)
	s.closeWithTotals(1, 4000, 100, 40)
	s.requireUnverifiedDays("0..0")
	s.closeWithTotals(1, 4000, 0, 40)
	s.sendHeartbeats()
	s.syncCentral()
	s.takeOverAndReport()
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

func TestTakeoversKeepTheFlagsOfMissingRefundsUntilTheirTotalsAgree(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		s := newLaneStoreWithEndedDays(t)
		s.closeWithTotals(1, 4000, 100, 40)
		s.sendHeartbeats()
		if !isOffline {
			s.syncCentral()
		}
		for range 2 {
			s.recoverAndReport()
			s.closeWithTotals(0, 4000, 0, 40)
			if !s.isFlagged(0) {
				t.Fatalf("isOffline=%t: day 0 is exact, although the totals of day 1 have shown a missing refund", isOffline)
			}
			s.syncCentral()
		}
		s.closeWithTotals(1, 4000, 0, 40)
		s.closeAfterLoss()
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
}

func TestTakeoverFlagsNoDayBeforeAMismatchOfSales(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		s := newLaneStoreWithEndedDays(t)
		s.closeWithTotals(1, 4100, 0, 41)
		s.sendHeartbeats()
		if !isOffline {
			s.syncCentral()
		}
		s.takeOverAndReport()
		if s.isFlagged(0) {
			t.Errorf("isOffline=%t: day 0 is flagged, although only the sales of day 1 differ", isOffline)
		}
	}
}

func TestTakeoverKeepsTheFlagsOfClearedMissingRefunds(t *testing.T) {
	for name, copyClearing := range map[string]func(*laneStore){
		"outboxes": (*laneStore).sendHeartbeats, "aggregators": (*laneStore).syncCentral,
	} {
		s := newLaneStoreWithEndedDays(t)
		s.closeWithTotals(1, 4000, 100, 40)
		s.clearDay(1)
		copyClearing(s)
		s.recoverAndReport()
		if !s.isFlagged(0) {
			t.Errorf("%s: day 0 is exact, although the totals of day 1 have shown a missing refund", name)
		}
	}
}

func TestOwnTotalsEndNoAdoptedFlagOfClearedMissingRefunds(t *testing.T) {
	s := newLaneStoreWithEndedDays(t)
	s.closeWithTotals(1, 4000, 100, 40)
	s.clearDay(1)
	s.syncCentral()
	s.recoverAndReport()
	s.closeWithTotals(0, 4000, 0, 40)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact, although the totals of day 1 have shown a missing refund")
	}
}

// newStoreWithEndedSecondDay has 20 sales of 100 cents on day 1, and no flag.
func newStoreWithEndedSecondDay(t *testing.T) *testStore {
	s := newVerifiedStore(t)
	s.send(newSales("second", 20, 36*time.Hour)...)
	s.advanceTo(3 * oneDay)
	return s
}

func TestMissingSalesFlagEarlierDaysOnlyIfTheyMayHideAVoid(t *testing.T) {
	for name, c := range map[string]struct {
		salesCents, transactionCount int64
		expected                     string
	}{"sale": {2100, 21, ""}, "void": {2000, 21, "0..0"}, "sale and void": {2100, 22, "0..0"}} {
		t.Run(name, func(t *testing.T) {
			s := newStoreWithEndedSecondDay(t)
			s.sendControlTotals(1,
				ControlTotals{SalesCents: &c.salesCents, RefundCents: new(int64(0)), TransactionCount: &c.transactionCount})
			s.requireUnverifiedDays(c.expected)
			s.sendControlTotals(1, ControlTotals{Footfall: &c.transactionCount}) // All are sales.
			s.clearDay(1)
			s.requireUnverifiedDays("")
		})
	}
}

func TestUpgradeFlagsTheDaysOfRefundsThatEarlierTotalsShow(t *testing.T) {
	for refundCents, expected := range map[int64]string{200: "0..0", 100: "", 0: ""} {
		s := newStoreWithEndedSecondDay(t)
		s.send(newReturn("return", "first-0", 36*time.Hour, 100))
		s.closeWithTotals(1, 2000, refundCents, 20)
		s.engine.state.UnmatchedRefundDays, s.engine.state.RevisedDays = nil, nil
		s.upgradeFromUnmarkedLog()
		s.requireUnverifiedDays(expected)
	}
}

func TestTakeoverFlagsTheOldDayThatImportedReturnsRevise(t *testing.T) {
	for _, importTime := range []time.Duration{6*oneDay + 12*time.Hour, 9 * oneDay} { // Day 3 is in the window, or not.
		s := newLaneStore(t)
		s.setCorrectionWindow(4)
		s.tradeInBothLanes(9 * time.Hour)
		s.syncAsNewProcess()
		s.reportUntil(importTime, s.a, s.b)
		s.importHistory(s.syncCentral, newSales("history", 12, oneDay+15*time.Hour)...)
		s.closeWithRecordedCounts(1, 1)
		s.settle()
		s.syncCentral()
		s.requireUnverifiedDays("")
		var returns []simulate.Transaction
		for _, sale := range newSales("history", 12, 0) {
			returns = append(returns, newReturn("return-"+sale.ID, sale.ID, 3*oneDay+15*time.Hour, 100))
		}
		s.importHistory(s.syncCentral, returns...)
		s.recoverAndReport()
		if !s.isFlagged(1) {
			t.Errorf("importTime=%s: day 1 is exact without the imported returns", importTime)
		}
	}
}

// The gateway books the void as a refund, and the tills count it as a cancellation.
func TestMissingReturnThatEqualsARefundedVoidFlagsEarlierDays(t *testing.T) {
	for name, c := range map[string]struct {
		totals   ControlTotals
		expected string
	}{
		"return":               {ControlTotals{new(int64(1900)), new(int64(100)), nil, new(int64(22)), nil}, "0..0"},
		"return without count": {ControlTotals{new(int64(1900)), new(int64(100)), nil, nil, nil}, "0..0"},
		"higher sales":         {ControlTotals{new(int64(2055)), new(int64(100)), nil, new(int64(22)), nil}, ""},
		"lower sales":          {ControlTotals{new(int64(1945)), new(int64(100)), nil, new(int64(22)), nil}, ""},
		"sale with footfall":   {ControlTotals{new(int64(2055)), new(int64(100)), new(int64(21)), new(int64(22)), nil}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newVerifiedStore(t)
			s.send(newSales("second", 20, 36*time.Hour)...)
			s.advanceTo(42 * time.Hour)
			s.send(newVoid("void", "second-0", 42*time.Hour))
			s.advanceTo(3 * oneDay)
			if s.engine.state.Received[getTestDay(1)].RefundedVoids.Cents != 100 {
				t.Fatal("the void is not booked as a refund")
			}
			s.sendControlTotals(1, c.totals)
			s.requireUnverifiedDays(c.expected)
		})
	}
}
