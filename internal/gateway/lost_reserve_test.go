package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// newStoreWithLostReserve has adopted 3,600 of the 4,200 cents of journal. The rest are lines of its first 12 sales.
func newStoreWithLostReserve(t *testing.T) (s *testStore, journal []simulate.Transaction) {
	s, journal = newTestStore(t), slices.Concat(newSales("a", 16, 9*time.Hour), newSales("b", 20, 9*time.Hour))
	for index := range journal[:12] {
		line := simulate.Line{Category: getCategory(1), Units: 1, AmountCents: 50}
		journal[index].Lines = append(journal[index].Lines, line)
	}
	for index := 26; index < len(journal); index++ { // The first hour qualifies both categories.
		journal[index].Time = testStart.Add(8 * time.Hour)
		journal[index].Lines = []simulate.Line{
			{Category: getCategory(0), Units: 1, AmountCents: 50}, {Category: getCategory(1), Units: 1, AmountCents: 50},
		}
	}
	s.advanceTo(9 * time.Hour)
	s.send(journal...)
	s.advanceTo(20 * time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	return s, journal
}

// requireReleasedSales checks day 0, and forces no release.
func (s *testStore) requireReleasedSales(expectedCents int64) {
	s.t.Helper()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != expectedCents {
		s.t.Fatalf("day 0 has released %d cents, expected %d", cents, expectedCents)
	}
}

func TestLostReserveLeavesWithItsControlTotals(t *testing.T) {
	s, journal := newStoreWithLostReserve(t)
	journal = append(journal, newSales("last", 2, 20*time.Hour)...)
	s.send(journal...)
	s.advanceTo(oneDay + 9*time.Hour)
	s.requireReleasedSales(3600)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.closeWithTotals(0, 4400, 0, 38)
	s.requireReleasedSales(4400)
	if summary := s.central.Summary; summary.PostedLate != nil || s.hasGapOnDay(0) {
		t.Errorf("summary is %v, expected no posting and no gap on day 0", summary)
	}
	s.send(newSale("late", 9*time.Hour, 777))
	s.closeWithTotals(0, 5177, 0, 39)
	s.requireReleasedSales(4400)
}

func TestRestOfALostReserveDoesNotLeaveAlone(t *testing.T) {
	s, journal := newStoreWithLostReserve(t)
	extra := newSale("extra", 9*time.Hour, 100)
	s.send(append(slices.Clone(journal[1:]), extra)...)
	s.settle()
	s.requireReleasedSales(4150)
	s.send(journal[0])
	s.closeDaysWithTotals(append(journal, extra))
	s.requireReleasedSales(4150)
}

func TestLostReserveWithACancelledSaleDoesNotLeaveAlone(t *testing.T) {
	s, journal := newStoreWithLostReserve(t)
	journal = append(journal, newSale("extra", 9*time.Hour, 100), newVoid("v", journal[0].ID, 9*time.Hour))
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireReleasedSales(3600)
}

func TestLostReserveOfAWholeHourLeavesIfItKeepsEnoughBuyers(t *testing.T) {
	for saleCount, expectedCents := range map[int]int64{11: 3000, 10: 2000} {
		s := newTestStore(t)
		journal := slices.Concat(newSales("early", 20, 8*time.Hour), newSales("last", saleCount, 9*time.Hour))
		s.advanceTo(9 * time.Hour)
		s.send(journal...)
		s.advanceTo(20 * time.Hour)
		s.syncCentral()
		s.adoptOnEmptyDisk()
		journal = append(journal, newVoid("void", "last-0", 9*time.Hour))
		s.send(journal...)
		s.closeDaysWithTotals(journal)
		s.requireReleasedSales(expectedCents)
	}
}

func TestVoidInTheOpenHourPostsNoSaleLate(t *testing.T) {
	for openCount, expectedRefundCents := range map[int]int64{10: 100, 11: 0} {
		s := newTestStore(t)
		s.advanceTo(12*time.Hour + 4*time.Minute)
		s.send(slices.Concat(newSales("closed", 20, 11*time.Hour), newSales("open", openCount, 12*time.Hour))...)
		s.advanceTo(12*time.Hour + 10*time.Minute)
		s.send(newVoid("void", "open-0", 12*time.Hour+10*time.Minute))
		s.advanceTo(oneDay + 7*time.Hour)
		s.requireReleasedSales(3000)
		cents := s.sumCentralDay(0)[cell.RefundCents]
		if cents != expectedRefundCents || s.central.Summary.PostedLate != nil {
			t.Errorf("openCount=%d: refunds are %d cents and postings %v, expected %d and none",
				openCount, cents, s.central.Summary.PostedLate, expectedRefundCents)
		}
	}
}

func TestVoidCancelsTheTenthSaleOfADayWithoutAReserve(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	s.send(newSales("settled", 20, 9*time.Hour)...)
	s.settle()
	s.advanceTo(12 * time.Hour)
	s.send(newSales("open", 9, 12*time.Hour)...)
	s.advanceTo(12*time.Hour + 10*time.Minute)
	tenth := newSales("tenth", 10, 12*time.Hour)[9]
	s.send(tenth, newVoid("void", tenth.ID, 12*time.Hour))
	if recorded := s.getRecorded(); recorded.Footfall != 29 || recorded.RefundCents != 0 {
		t.Errorf("the recorded totals are %+v, expected 29 sales and no refund", recorded)
	}
}
