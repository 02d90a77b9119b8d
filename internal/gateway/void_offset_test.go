package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// newStoreWithLostVoid loses the disk after a void has refunded a released sale, and before that refund's release. The
// journal ends with a lost sale that has more cents and fewer units than the voided one.
func newStoreWithLostVoid(t *testing.T) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	journal := newSales("a", 20, time.Hour)
	journal[0].Lines[0].Units = 3
	s.advanceTo(3 * time.Hour)
	s.send(journal...)
	s.requireExact(journal)
	s.advanceTo(4 * time.Hour)
	s.replaceDisk(nil)
	s.syncCentral()
	return s, append(journal, newSale("lost", time.Hour, 900), newVoid("void", "a-0", time.Hour))
}

func TestReplayedVoidThatWasUnreleasedHidesNoOtherSale(t *testing.T) {
	s, journal := newStoreWithLostVoid(t)
	s.send(journal...)
	s.requireCentralNet(journal)
	s.requireGaps("gateway_replaced 0..0")
}

func TestControlTotalsTakeBackTheOffsetOfAVoid(t *testing.T) {
	s, journal := newStoreWithLostVoid(t)
	s.send(journal...)
	s.settle()
	s.restart(s.disk.CopyFiles())
	s.closeDaysWithTotals(journal)
	s.requireCentralNet(journal)
	s.requireGaps("")
	sum := s.sumCentralDay(0)
	sum[cell.Baskets], sum[cell.Shoppers] = 0, 0
	if expected := (cell.Values{cell.SalesCents: 2800, cell.Units: 20, cell.Footfall: 20}); sum != expected {
		t.Errorf("day 0 has %v, expected %v", sum, expected)
	}
}

func TestReplayInPartsKeepsNetSalesBesideACancellation(t *testing.T) {
	for _, lastID := range []string{"return", "a-5"} {
		s := newTestStore(t)
		journal := append(newSales("a", 20, time.Hour), newVoid("void", "a-0", time.Hour),
			newReturn("return", "", time.Hour, 60))
		s.advanceTo(time.Hour)
		s.send(journal...)
		s.requireExact(journal)
		adopted := s.getRecorded()
		s.advanceTo(4 * time.Hour)
		s.replaceDisk(nil)
		s.syncCentral()
		s.send(slices.DeleteFunc(slices.Clone(journal), func(t simulate.Transaction) bool { return t.ID == lastID })...)
		s.settle()
		if recorded := s.getRecorded(); recorded.SalesCents < adopted.SalesCents || recorded.RefundCents < adopted.RefundCents {
			t.Errorf("a replay without %s lowers %+v to %+v", lastID, adopted, recorded)
		}
		s.send(journal...)
		s.requireCentralNet(journal)
		s.closeDaysWithTotals(journal)
		s.requireCentralNet(journal)
		s.requireGaps("")
	}
}
