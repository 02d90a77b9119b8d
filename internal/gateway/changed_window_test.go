package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

func (s *testStore) setCorrectionWindow(dayCount int) {
	s.t.Helper()
	next := *s.catalog
	next.Revision, next.CorrectionWindowDays = next.Revision+1, dayCount
	s.config.Catalog = &next
	s.requireNoError(s.SetCatalog(&next))
}

func TestDuplicateMovesNoRefundAfterTheWindowIsRaised(t *testing.T) {
	s := newTestStore(t)
	s.setCorrectionWindow(7)
	s.tradeOnDay(0)
	s.tradeOnDay(7)
	refund := newReturn("r", "d0-0", 7*oneDay+2*time.Hour, 40)
	s.send(refund)
	s.setCorrectionWindow(30)
	s.requireRefunds(0, "0")
	s.send(refund)
	s.requireRefunds(7, "40")
}

func TestLoweredWindowHidesNoLostLateSales(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 11)
	s.syncCentral()
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.requireSalesOrGap(0, 3690)
	s.setCorrectionWindow(7)
	s.advanceTo(s.clock.now.Sub(testStart) + time.Hour)
	s.replaceDisk(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.requireSalesOrGap(0, 3690)
}

// newStoreWithUnreleasedReturn withholds a return, paid on day 12, of a sale of day 1.
func newStoreWithUnreleasedReturn(t *testing.T) *testStore {
	s := newTestStore(t)
	s.send(newReturn("first", "", 0, 5))
	journal := s.tradeDays(0, 11)
	s.syncCentral()
	s.send(newReturn("unreleased", journal[20].ID, 12*oneDay+7*time.Hour, 40))
	return s
}

func TestLoweredWindowKeepsTheCaveatOfALostReturn(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.replaceDisk(nil)
	s.syncCentral()
	for _, dayCount := range []int{9, 7} {
		s.setCorrectionWindow(dayCount)
		s.requireRefunds(1, "0 inexact")
		s.rebuild()
		s.syncCentral()
		s.requireRefunds(1, "0 inexact")
	}
}

func TestLossAfterALoweredWindowHasTheShorterCaveat(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.setCorrectionWindow(7)
	s.tradeDays(12, 14)
	s.settle()
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.tradeDays(15, 15)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.requireRefunds(1, "40 inexact") // The void of the return of day 12 may be lost.
	s.requireRefunds(2, "0")
	s.requireRefunds(10, "0 inexact")
}

func TestWindowThatIsLoweredBeforeAGatewayIsReplacedHidesNoLostReturn(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.setCorrectionWindow(7)
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(1, "0 inexact")
}
