package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/wire"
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

func TestFirstDayWithUnrecordedTradingHoursIsAGap(t *testing.T) {
	for name, resolveGap := range map[string]func(*testStore){
		"late sales": func(s *testStore) { s.sendDay("late", 0, 'm') },
		"opened":     func(s *testStore) { s.editStore(func(store *chain.Store) { store.Opened = new(getTestDay(0)) }) },
		"control totals": func(s *testStore) {
			_, err := s.CloseDay(getTestDay(0), ControlTotals{Footfall: new(int64(30))}, CloseOptions{})
			s.requireNoError(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoreInstalledAt(t, 15)
			for offset := 1; offset <= 16; offset++ {
				s.tradeUsualDay(offset)
				s.requireGaps("no_transactions 0..0")
			}
			resolveGap(s)
			s.advanceTo(16*oneDay + 18*time.Hour)
			s.requireGaps("")
		})
	}
}

func TestGatewayInstalledBeforeOpeningHasNoGap(t *testing.T) {
	s := newStoreInstalledAt(t, 9)
	s.send(newSales("morning", 30, 9*time.Hour)...)
	s.tradeUsualDay(1)
	s.requireGaps("")
}

func TestFirstDayIsComparedWithItsWeekday(t *testing.T) {
	s := newStoreInstalledAt(t, 15)
	for index, kind := range "TTTTTTaTTTTTTa" {
		s.sendDay("day", index+1, kind)
		s.advanceTo(time.Duration(index+2)*oneDay + time.Hour)
	}
	s.requireGaps("no_transactions 7..7")
}

// See journal/bug-partly-recorded-first-day-is-exact.md.
func TestPartlyRecordedFirstDayIsAGapBeforeTheNextTradingDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `gaps are "", expected "no_transactions 0..0"`) {
		return
	}
	newStoreInstalledAt(t, 15).requireGaps("no_transactions 0..0")
}

// See journal/bug-partly-recorded-first-day-is-exact.md.
func TestFirstDayOfTillsThatConnectAfterOpeningIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `gaps are "", expected "no_transactions 0..0"`) {
		return
	}
	s := newStoreInstalledAt(t, 7)
	s.tradeUsualDay(1)
	s.requireGaps("no_transactions 0..0")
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
	newStoreWithUnsyncedDiskLoss(t, -365).requireGaps("no_transactions 0..0")
}

// See journal/bug-unsynced-disk-loss-is-exact.md.
func TestDiskLossBeforeTheFirstConnectionIsAGapOnTheOpenedDate(t *testing.T) {
	if knownbug.ExpectFailure(t, `gaps are "", expected "no_transactions 0..0"`) {
		return
	}
	newStoreWithUnsyncedDiskLoss(t, 0).requireGaps("no_transactions 0..0")
}

func TestOneEarlyReceiptDoesNotEndTheGapOfAFirstDay(t *testing.T) {
	s := newStoreInstalledAt(t, 15)
	s.send(newSales("queued", 1, 8*time.Hour)...)
	s.tradeUsualDay(1)
	s.requireGaps("no_transactions 0..0")
}

// See journal/bug-partly-recorded-first-day-is-exact.md.
func TestReceiptOfThePreviousEveningDoesNotEndTheGapOfAFirstDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is no gap`) {
		return
	}
	s := newStoreInstalledAt(t, 15)
	s.send(newSales("queued", 1, -5*time.Hour)...)
	s.tradeUsualDay(1)
	s.syncCentral()
	if !newDraft(s.central.Summary).gaps[wire.Gap_NO_TRANSACTIONS].contains(getTestDay(0)) {
		t.Error("day 0 is no gap")
	}
}

// See journal/bug-partly-recorded-first-day-is-exact.md.
func TestWholeFirstDayThatOpensLateIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `gaps are "no_transactions 0..0", expected ""`) {
		return
	}
	s := newStoreInstalledAt(t, 24+6) // The tills upload all of day 0, which had no morning.
	s.tradeUsualDay(1)
	s.requireGaps("")
}
