package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// newCouponSales returns newSales with a second line of -30 cents, in another category.
func newCouponSales(prefix string, count int, sinceStart time.Duration) []simulate.Transaction {
	sales := newSales(prefix, count, sinceStart)
	for index := range sales {
		sales[index].Lines = append(sales[index].Lines, simulate.Line{Category: getCategory(1), Units: 1, AmountCents: -30})
	}
	return sales
}

// requireCentralNet settles, and compares the central sales minus refunds with those of journal.
func (s *testStore) requireCentralNet(journal []simulate.Transaction) {
	s.t.Helper()
	s.syncCentral()
	s.settle()
	s.syncCentral()
	actual, expected := s.getRecorded(), sumTransactions(journal)
	if actual.SalesCents-actual.RefundCents != expected.SalesCents-expected.RefundCents ||
		actual.Units-actual.RefundUnits != expected.Units-expected.RefundUnits {
		s.t.Fatalf("the net amounts of %+v differ from those of %+v; gaps are %q", actual, expected, s.formatGaps())
	}
}

func TestLateReturnOfAnIntactDayCounts(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	journal = append(journal, newReturn("counted", "", oneDay+7*time.Hour, 90))
	s.send(journal[20])
	journal = append(journal, s.tradeDays(1, 1)...)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	late := newReturn("late", journal[0].ID, 13*time.Hour, 70)
	s.send(late)
	s.requireExact(append(journal, late))
	s.requireGaps("gateway_replaced 2..2")
}

func TestLateVoidAndNegativeSaleOfAProvenDayCount(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.closeWithCounts(journal, 0, 1)
	for _, late := range []simulate.Transaction{
		newVoid("void", journal[0].ID, 12*time.Hour+time.Minute), newPricedSales("negative", 1, 12*time.Hour, -500)[0],
	} {
		s.send(late)
		journal = append(journal, late)
		s.requireCentralNet(journal)
	}
	s.closeWithCounts(journal, 0, 0)
	s.requireGaps("gateway_replaced 2..2")
}

func TestWithheldCouponsCountAfterARestore(t *testing.T) {
	for _, isRebuild := range []bool{true, false} {
		s := newTestStore(t)
		journal := slices.Concat(newSales("a", 30, 9*time.Hour), newCouponSales("b", 12, 9*time.Hour))
		s.advanceTo(9 * time.Hour)
		s.send(journal...)
		s.advanceTo(11 * time.Hour)
		s.syncCentral()
		if isRebuild {
			s.rebuild()
		} else {
			s.replaceDisk(nil)
		}
		s.syncCentral()
		s.send(journal...)
		s.requireVerified(journal)
	}
}

func TestControlTotalsWithoutAReplayVerifyNoAdoptedDay(t *testing.T) {
	journal := newPricedSales("a", 20, time.Hour, 100)
	s := newRestoredStore(t, journal)
	s.closeDaysWithTotals(journal)
	s.requireGaps("control_total_mismatch 0..0")
	late := newSales("late", 15, time.Hour)
	s.send(late...)
	s.settle()
	s.requireGaps("gateway_replaced 0..0, control_total_mismatch 0..0")
	s.send(journal...)
	s.requireVerified(slices.Concat(journal, late))
}

func TestLateSalesOfADiskThatStaysOfflinePastTheWindowAreUnverified(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 2)
	s.syncCentral()
	s.replaceDisk(nil)
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.tradeDays(3, 36)
	s.syncCentral()
	s.requireUnverifiedDays("0..3")
}

// newStoreWithRefundedVoid returns a store on an empty disk. Its lost disk refunded a sale, since the void came late,
// and held 20 unreleased sales.
func newStoreWithRefundedVoid(t *testing.T) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	journal := append(newPricedSales("a", 20, time.Hour, 100), newVoid("void", "a-0", time.Hour))
	s.advanceTo(3 * time.Hour)
	s.send(journal[:20]...)
	s.settle()
	s.send(journal[20])
	s.requireCentralNet(journal)
	s.advanceTo(4 * time.Hour)
	s.replaceDisk(nil)
	s.syncCentral()
	return s, append(journal, newSales("unreleased", 20, time.Hour)...)
}

func TestControlTotalsCorrectAVoidThatTheReplayDecidesOtherwise(t *testing.T) {
	s, journal := newStoreWithRefundedVoid(t)
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireCentralNet(journal)
	s.requireGaps("")
}

func TestIncompleteControlTotalsDeleteNoAdoptedSale(t *testing.T) {
	journal := slices.Concat(newCouponSales("a", 20, time.Hour), newSales("b", 3, time.Hour))
	s := newRestoredStore(t, journal)
	s.send(journal[:20]...)
	s.closeDaysWithTotals(journal[:20])
	s.requireExact(journal)
	s.requireGaps("gateway_replaced 0..0, control_total_mismatch 0..0")
}

func TestUndoOfADeletedVoidAddsNoRefundToTheExcess(t *testing.T) {
	s := newTestStore(t)
	journal := append(newSales("a", 21, 0), newVoid("void", "a-20", 0))
	journal[21].Lines = journal[20].Lines
	s.send(append(journal[:20:20], journal[21])...)
	s.advanceTo(5 * oneDay)
	s.send(journal[20])
	s.requireCentralNet(journal)
	s.advanceTo(32 * oneDay)
	if _, isDeleted := s.engine.state.Deleted[getTestDay(0)]; !isDeleted {
		t.Fatal("the void's record was not deleted")
	}
	late := newPricedSales("late", 1, time.Hour, 300)
	s.sendForCodes(true, late...)
	s.rebuild()
	s.requireCentralNet(append(journal, late...))
}
