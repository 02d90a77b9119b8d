package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// newStoreInstalledAt returns a store that opened a year ago. Its gateway first starts at hour of day 0, and records
// that day's afternoon.
func newStoreInstalledAt(t *testing.T, hour time.Duration) *testStore {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) { store.Opened = new(getTestDay(-365)) })
	s.advanceTo(hour * time.Hour)
	s.replaceDisk(nil)
	s.send(newSales("live", 30, 15*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	return s
}

func (s *testStore) tradeUsualDay(offset int) {
	s.sendDay("day", offset, 'T')
	s.advanceTo(time.Duration(offset)*oneDay + 17*time.Hour)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
}

func TestGatewayInstalledBeforeOpeningHasNoGap(t *testing.T) {
	s := newStoreInstalledAt(t, 9)
	s.send(newSales("morning", 30, 9*time.Hour)...)
	s.tradeUsualDay(1)
	s.requireGaps("")
}

func TestPartlyRecordedFirstDayIsAGapBeforeTheNextTradingDay(t *testing.T) {
	newStoreInstalledAt(t, 15).requireUnverifiedDays("0..0")
}

func TestFirstDayOfTillsThatConnectAfterOpeningIsAGap(t *testing.T) {
	s := newStoreInstalledAt(t, 7)
	s.tradeUsualDay(1)
	s.requireUnverifiedDays("0..0")
}

// newStoreWithUnsyncedDiskLoss returns a store whose gateway loses the morning of day 0 with its disk, before its first
// connection, and then records that afternoon and day 1.
func newStoreWithUnsyncedDiskLoss(t *testing.T, openedOffset int) *testStore {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) { store.Opened = new(getTestDay(openedOffset)) })
	s.advanceTo(9 * time.Hour)
	s.send(newSales("lost", 30, 9*time.Hour)...)
	s.advanceTo(15 * time.Hour)
	s.replaceDisk(nil)
	s.send(newSales("live", 30, 15*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.tradeUsualDay(1)
	return s
}

func TestDiskLossBeforeTheFirstConnectionIsAGap(t *testing.T) {
	newStoreWithUnsyncedDiskLoss(t, -365).requireUnverifiedDays("0..0")
}

func TestDiskLossBeforeTheFirstConnectionIsAGapOnTheOpenedDate(t *testing.T) {
	newStoreWithUnsyncedDiskLoss(t, 0).requireUnverifiedDays("0..0")
}

func TestOneEarlyReceiptDoesNotEndTheGapOfAFirstDay(t *testing.T) {
	s := newStoreInstalledAt(t, 15)
	s.send(newSales("queued", 1, 8*time.Hour)...)
	s.tradeUsualDay(1)
	s.requireUnverifiedDays("0..0")
}

func TestReceiptOfThePreviousEveningDoesNotEndTheGapOfAFirstDay(t *testing.T) {
	s := newStoreInstalledAt(t, 15)
	s.send(newSales("queued", 1, -5*time.Hour)...)
	s.tradeUsualDay(1)
	s.requireUnverifiedDays("-1..0")
}

func TestWholeFirstDayThatOpensLateIsNoGap(t *testing.T) {
	s := newStoreInstalledAt(t, 24+6) // The tills upload all of day 0, which had no morning.
	s.tradeUsualDay(1)
	s.requireGaps("")
}

func TestOnlyControlTotalsVerifyAFirstDay(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) { store.Opened, store.TillsRetry = new(getTestDay(0)), true })
	for offset := range 16 {
		s.tradeUsualDay(offset)
		s.requireUnverifiedDays("0..0")
	}
	sales := s.engine.state.Received[getTestDay(0)].Sales
	_, err := s.CloseDay(getTestDay(0), ControlTotals{Footfall: &sales[cell.Footfall]}, localCaller)
	s.requireNoError(err)
	s.requireUnverifiedDays("0..0")
	s.closeWithTotals(0, sales[cell.SalesCents]+1, 0, sales[cell.Footfall])
	s.requireUnverifiedDays("0..0")
	s.closeWithTotals(0, sales[cell.SalesCents], 0, sales[cell.Footfall])
	s.requireUnverifiedDays("")
}

func TestFirstLiveDayAfterHistoryIsUnverified(t *testing.T) {
	s := newTestStore(t)
	s.sendForCodes(true, newSales("history", 30, -oneDay)...)
	s.closeWithTotals(-1, 3000, 0, 30)
	s.requireUnverifiedDays("")
	s.advanceTo(2 * oneDay)
	s.send(newSales("first", 30, 2*oneDay)...)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.send(newSales("second", 30, 3*oneDay)...)
	s.advanceTo(4 * oneDay)
	s.requireUnverifiedDays("2..2")
}
