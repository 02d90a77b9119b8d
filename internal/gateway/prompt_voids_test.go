package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const voidedSaleTime = oneDay + 11*time.Hour

func TestTakeoverKeepsARefundedVoidARefund(t *testing.T) {
	requireBookingAfterTakeover(t)
	requireBookingAfterTakeover(t, newSales("late", 12, voidedSaleTime)...)
	requireBookingAfterTakeover(t, newReturn("late", "", voidedSaleTime, 40))
}

func TestTakeoverKeepsARefundedVoidBesideNewSalesAndRefunds(t *testing.T) {
	late := append(newSales("late", 12, voidedSaleTime), newReturn("late", "", voidedSaleTime, 40))
	requireBookingAfterTakeover(t, late...)
}

// requireBookingAfterTakeover requires that a takeover adds only late to a day with cancelling and refunding voids.
func requireBookingAfterTakeover(t *testing.T, late ...simulate.Transaction) {
	t.Helper()
	requireBookingAfterReplay(t, true, late)
	requireBookingAfterReplay(t, false, late)
}

// requireBookingAfterReplay is requireBookingAfterTakeover for a successor with a copy, or without.
func requireBookingAfterReplay(t *testing.T, hasCopy bool, late []simulate.Transaction) {
	t.Helper()
	s := newSyncedLaneStore(t)
	voidSale := func(id string) simulate.Transaction { return newVoid("void-"+id, id, voidedSaleTime) }
	s.a.lines = append(s.a.lines, newPricedSales("voided", 6, voidedSaleTime, 300)...)
	s.a.lines = append(s.a.lines, voidSale("voided-0"), voidSale("voided-4"))
	s.tradeInBothLanes(voidedSaleTime)
	s.tradeInBothLanes(oneDay + 13*time.Hour)
	s.sendThrough(s.b, voidSale("voided-1"), voidSale("voided-3"))
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.settle()
	s.syncAsNewProcess()
	expected := s.sumCentral(cell.ViewPartition)
	if expected.RefundCents != 604 {
		t.Fatalf("the refunds are %d cents before the takeover, expected 604", expected.RefundCents)
	}
	s.b.lines = append(s.b.lines, late...)
	expected.Add(sumTransactions(late))

	s.replaceAt(2*oneDay+12*time.Hour, hasCopy)
	s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
	s.closeAfterLoss()
	s.settle()
	s.syncAsNewProcess()
	if actual := s.sumCentral(cell.ViewPartition); actual != expected {
		t.Errorf("the totals are %+v after the takeover, expected %+v", actual, expected)
	}
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

func TestReplayBeforeTheFirstSyncKeepsACancelledSaleCancelled(t *testing.T) {
	s := newTestStore(t)
	sales := append(newSales("regular", 20, time.Hour), newSale("cancelled", time.Hour, 700))
	void := newVoid("void", "cancelled", time.Hour)
	journal := append(slices.Clone(sales), void)
	s.send(journal...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.syncCentral()
	expected := s.sumCentral(cell.ViewPartition)

	s.replaceDisk(nil)
	s.send(sales...)
	s.advanceTo(oneDay + 9*time.Hour)
	s.send(void)
	s.replayWithCounts(journal)
	s.settle()
	s.syncCentral()
	if actual := s.sumCentral(cell.ViewPartition); actual != expected {
		t.Errorf("the totals are %+v after the replay, expected %+v", actual, expected)
	}
	s.requireUnverifiedDays("")
}

func TestVoidOfAReturnFollowsItsLinkAfterLogDamage(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	const returnTime = oneDay + 13*time.Hour
	journal = append(journal, newReturn("relinked", "late", returnTime, 70), newSale("late", 13*time.Hour, 70),
		newVoid("void", "relinked", returnTime))
	for _, transaction := range journal[len(journal)-3:] {
		s.send(transaction)
	}
	name, _ := s.findLastSegment()
	files := s.disk.CopyFiles()
	returnEnd := bytes.Index(files[name], []byte("relinked")) + 1
	files[name][returnEnd+bytes.Index(files[name][returnEnd:], []byte("relinked"))] ^= 1 // The copy with the link.
	s.replaceDisk(files)
	journal = append(journal, s.tradeDays(2, 2)...)
	s.replayWithCounts(journal)
	s.settle()
	s.syncCentral()
	for offset := range 2 {
		if cents := s.sumCentralDay(offset)[cell.RefundCents]; cents != 0 {
			t.Errorf("day %d has refunds of %d cents, expected 0", offset, cents)
		}
	}
}
