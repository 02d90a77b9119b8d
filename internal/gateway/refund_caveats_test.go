package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// listCaveatKinds settles, and returns the kinds of the central caveats of day 0.
func (s *testStore) listCaveatKinds() (kinds []wire.Caveat_Kind) {
	s.settle()
	s.syncCentral()
	for _, caveat := range s.central.Summary.Caveats {
		if crdt.ToDayRange(caveat).Contains(getTestDay(0)) {
			kinds = append(kinds, caveat.Kind)
		}
	}
	return kinds
}

func TestRefundThatArrivesBeforeItsSaleLeavesNoCaveat(t *testing.T) {
	for _, refund := range []simulate.Transaction{
		newReturn("r", "a-0", time.Hour, 100), newVoidWithLines("v", "a-0", time.Hour, 100),
	} {
		s := newTestStore(t)
		s.advanceTo(time.Hour)
		s.send(refund)
		s.advanceTo(3 * time.Hour)
		s.send(newSales("a", 20, time.Hour)...)
		s.settle()
		s.advanceTo(oneDay)
		s.closeWithTotals(0, 2000, 100, 20)
		if kinds := s.listCaveatKinds(); len(kinds) > 0 {
			t.Errorf("a %s before its sale gives the caveats %v, expected none", refund.Type, kinds)
		}
	}
}

func TestReversalOfAReleasedUnlinkedReturnHasACaveat(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(time.Hour)
	for _, sale := range newSales("a", 10, time.Hour) {
		refund := newReturn("r"+sale.ID, sale.ID, time.Hour, 100)
		refund.Shopper = sale.Shopper
		s.send(refund)
	}
	s.advanceTo(3 * time.Hour)
	s.send(append(newSales("b", 20, time.Hour), newSale("a-0", time.Hour, 100))...)
	if kinds := s.listCaveatKinds(); !slices.Contains(kinds, wire.Caveat_NEGATIVE_REFUND) {
		t.Errorf("the caveats are %v, expected NEGATIVE_REFUND", kinds)
	}
}

// The category's sales are positive, so only the hours of payment show that one of them has a negative refund.
func TestNegativeRefundOfOneHourHasACaveatBesideAPositiveOneOfAnother(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 20, time.Hour)
	sales[0].Lines[0].AmountCents = -30
	s.advanceTo(3 * time.Hour)
	s.send(sales...)
	s.settle()
	s.send(newVoid("negative", "a-0", 2*time.Hour), newVoid("positive", "a-1", 3*time.Hour))
	if kinds := s.listCaveatKinds(); !slices.Contains(kinds, wire.Caveat_NEGATIVE_REFUND_PAID) {
		t.Errorf("the caveats are %v, expected NEGATIVE_REFUND_PAID", kinds)
	}
}

var negativeKinds = []wire.Caveat_Kind{
	wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY, wire.Caveat_NEGATIVE_HOUR,
	wire.Caveat_NEGATIVE_REFUND, wire.Caveat_NEGATIVE_REFUND_PAID,
}

// newStoreWithReplay loses the disk after released has left, and replays it with unreleased.
func newStoreWithReplay(t *testing.T, released []simulate.Transaction, unreleased ...simulate.Transaction) *testStore {
	s := newTestStore(t)
	released = append(released, newReturn("released-return", "", 9*time.Hour, 5))
	s.advanceTo(9 * time.Hour)
	s.send(released...)
	s.advanceTo(32 * time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(slices.Concat(released, unreleased)...)
	return s
}

func TestExcessBesideACancellationHasCaveatsOfSalesAndRefunds(t *testing.T) {
	s := newStoreWithReplay(t, newSales("a", 30, 9*time.Hour), append(newSales("b", 12, 9*time.Hour),
		newVoid("v", "a-0", 9*time.Hour), newReturn("r", "", 9*time.Hour, 7))...)
	if kinds := s.listCaveatKinds(); !slices.Equal(kinds[:min(len(kinds), 5)], negativeKinds) {
		t.Errorf("the caveats are %v, expected %v", kinds, negativeKinds)
	}
}

func TestExcessThatHidesANegativeRefundHasCaveatsOfRefunds(t *testing.T) {
	s := newStoreWithReplay(t, newCouponSales("a", 30, 9*time.Hour), newVoid("v", "a-0", 12*time.Hour))
	if kinds := s.listCaveatKinds(); !slices.Equal(kinds[:min(len(kinds), 2)], negativeKinds[3:]) {
		t.Errorf("the caveats are %v, expected %v", kinds, negativeKinds[3:])
	}
}

func TestExcessOfDeletedRawDataHasCaveatsOfSalesAndRefunds(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	s.send(newSales("a", 30, 9*time.Hour)...)
	s.settle()
	s.syncCentral()
	earlier := s.central
	s.advanceTo(12 * time.Hour)
	s.send(append(newSales("b", 30, 12*time.Hour), newReturn("r", "", 12*time.Hour, 7))...)
	for _, offset := range []int{2, 40, 41} {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("r")
	s.central, s.epoch = earlier, s.epoch+1
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, earlier.ReadDelta(0, s.GetManifest())))
	if kinds := s.listCaveatKinds(); !slices.Equal(kinds[:min(len(kinds), 5)], negativeKinds) {
		t.Errorf("the caveats are %v, expected %v", kinds, negativeKinds)
	}
}

// listExcessCaveatKinds loses the disk after a first batch of sales, and replays that batch with unreleased. It returns
// the kinds of the day's unconditional caveats once the balance has posted its correction.
func listExcessCaveatKinds(t *testing.T, unreleased []simulate.Transaction) (kinds []wire.Caveat_Kind) {
	s := newTestStore(t)
	journal := newSales("released", 30, 9*time.Hour)
	s.advanceTo(9 * time.Hour)
	s.send(journal...)
	s.advanceTo(32 * time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	journal = append(journal, unreleased...)
	s.send(journal...)
	s.requireVerified(journal)
	s.syncCentral()
	for _, caveat := range s.central.Summary.Caveats {
		if caveat.IsUnconditional && crdt.ToDayRange(caveat).Contains(getTestDay(0)) {
			kinds = append(kinds, caveat.Kind)
		}
	}
	return kinds
}

func TestExcessThatHidesANegativeLineHasCaveats(t *testing.T) {
	expected := []wire.Caveat_Kind{
		wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY, wire.Caveat_NEGATIVE_HOUR,
		wire.Caveat_UNALLOCATED_REPLAY,
	}
	if kinds := listExcessCaveatKinds(t, newCouponSales("coupon", 12, 9*time.Hour)); !slices.Equal(kinds, expected) {
		t.Errorf("the caveats are %v, expected %v", kinds, expected)
	}
}
