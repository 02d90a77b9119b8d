package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestTakeoverKeepsARefundedVoidARefund(t *testing.T) {
	for _, hasLateSales := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		const saleTime = oneDay + 11*time.Hour
		s.a.lines = append(s.a.lines, newPricedSales("voided", 6, saleTime, 300)...)
		s.a.lines = append(s.a.lines, newVoid("cancelling-0", "voided-0", saleTime),
			newVoid("cancelling-4", "voided-4", saleTime))
		s.tradeInBothLanes(saleTime)
		s.tradeInBothLanes(oneDay + 13*time.Hour)
		s.sendThrough(s.b, newVoid("refunding-1", "voided-1", saleTime), newVoid("refunding-3", "voided-3", saleTime))
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.settle()
		s.syncAsNewProcess()
		expected := s.sumCentral(cell.ViewPartition)
		if hasLateSales {
			late := newSales("late", 12, saleTime)
			s.b.lines = append(s.b.lines, late...)
			expected.Add(sumTransactions(late))
		}
		s.takeOverAt(2*oneDay + 12*time.Hour)
		s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
		s.settle()
		s.syncAsNewProcess()
		if actual := s.sumCentral(cell.ViewPartition); actual != expected || expected.RefundCents == 0 {
			t.Errorf("hasLateSales=%t: the totals are %+v after the takeover, expected %+v", hasLateSales, actual, expected)
		}
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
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
