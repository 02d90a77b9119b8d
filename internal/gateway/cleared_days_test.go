package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func (s *testStore) clearFirstDay() {
	s.t.Helper()
	_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
	s.requireNoError(err)
	s.settle()
}

// newClearedStoreWithNegativeSale returns a restored store whose replay has added a sale of -500 cents to day 0.
func newClearedStoreWithNegativeSale(t *testing.T) (*testStore, []simulate.Transaction) {
	journal := newPricedSales("a", 20, time.Hour, 100)
	s := newRestoredStore(t, journal)
	journal = append(journal, newPricedSales("negative", 1, time.Hour, -500)...)
	s.send(journal...)
	s.settle()
	s.clearFirstDay()
	return s, journal
}

// The correction lowers sales, so it waits for control totals, and the clearing ends the gap that shows it.
func TestClearedDayCountsAReplayedSaleWithANegativeTotal(t *testing.T) {
	if knownbug.ExpectFailure(t, `the recorded sales are 2190 cents, expected 1690; gaps are "cleared 0..0"`) {
		return
	}
	s, journal := newClearedStoreWithNegativeSale(t)
	if actual, expected := s.getRecorded().SalesCents, sumTransactions(journal).SalesCents; actual != expected {
		t.Fatalf("the recorded sales are %d cents, expected %d; gaps are %q", actual, expected, s.formatGaps())
	}
}

func TestWaitingSaleAfterAClearingIsANewGap(t *testing.T) {
	// With isBeforeAdoption, a second disk is lost on day 4, and its successor saves the sale before it connects.
	for isBeforeAdoption, laterGaps := range map[bool]string{false: "", true: "gateway_replaced 4..4, "} {
		s := newRestoredStore(t, newPricedSales("a", 20, time.Hour, 100))
		s.send(newPricedSales("accepted", 1, time.Hour, 200)...)
		s.settle()
		s.clearFirstDay()
		s.requireGaps("cleared 0..0")
		s.syncCentral()
		if isBeforeAdoption {
			s.replaceDisk(nil)
		}
		s.send(newPricedSales("late", 1, time.Hour, 300)...)
		s.syncCentral()
		s.restart(s.disk.CopyFiles())
		s.settle()
		s.requireGaps("gateway_replaced 0..0, " + laterGaps + "cleared 0..0")
		s.clearFirstDay()
		s.restart(s.disk.CopyFiles())
		s.settle()
		s.requireGaps(laterGaps + "cleared 0..0")
	}
}

func TestControlTotalsCountANegativeSaleOfAClearedDay(t *testing.T) {
	s, journal := newClearedStoreWithNegativeSale(t)
	s.closeWithCounts(journal, 0, 0)
	s.requireCentralNet(journal)
	s.requireGaps("cleared 0..0")
}

func TestRebuildReopensNoClearedDay(t *testing.T) {
	journal := newPricedSales("a", 20, time.Hour, 100)
	s := newRestoredStore(t, journal)
	s.send(journal[:10]...)
	s.settle()
	s.clearFirstDay()
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.settle()
	s.requireGaps("gateway_replaced 4..4, cleared 0..0")
}
