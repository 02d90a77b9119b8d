package gateway

import (
	"slices"
	"testing"
	"time"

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

func TestClearedDayCountsAReplayedSaleWithANegativeTotal(t *testing.T) {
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

func TestClearedDayCountsAReplayedVoid(t *testing.T) {
	for originalID, expectedCents := range map[string]int64{"a-3": 2190 - 40 - 103, "return": 2190} {
		journal := append(newPricedSales("a", 20, time.Hour, 100), newReturn("return", "a-0", time.Hour, 40))
		s := newRestoredStore(t, journal)
		journal = append(journal, newVoid("void", originalID, time.Hour))
		s.send(journal...)
		s.settle()
		s.clearFirstDay()
		s.requireRecordedNet(expectedCents)
	}
}

func TestClearingOfAPartialReplayLowersNoSales(t *testing.T) {
	journal := append(newPricedSales("a", 20, time.Hour, 100), newSale("large", time.Hour, 900),
		newSale("negative", time.Hour, -500))
	s := newRestoredStore(t, journal)
	expected := s.getRecorded()
	s.send(slices.Concat(journal[:20], journal[21:], newPricedSales("new", 2, time.Hour, 100))...)
	s.settle()
	s.clearFirstDay()
	if actual := s.getRecorded(); actual != expected {
		t.Errorf("the recorded totals are %+v, expected %+v", actual, expected)
	}
}
