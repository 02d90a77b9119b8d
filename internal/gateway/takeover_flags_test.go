package gateway

// One clean takeover changes no verdict and adds no flag.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// voidedDay describes a day whose voids of refundedCents arrive after the release of their sales.
type voidedDay struct {
	refundedCents                  []int64
	cancellationCount, returnCount int
	// lacksCopy is set if the outboxes have not saved the booking of the voids.
	hasNewReturn, lacksCopy bool
}

func TestTakeoverKeepsADayWithRefundedVoidsExact(t *testing.T) {
	for name, day := range map[string]voidedDay{
		"free sale":          {refundedCents: []int64{5000, 0}, hasNewReturn: true},
		"negative sale":      {refundedCents: []int64{5000, -300}, hasNewReturn: true},
		"many returns":       {[]int64{5003, 7011, 9029}, 10, 200, false, false},
		"many cancellations": {[]int64{5003, 7011, 9029}, 170, 200, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			requireExactTakeover(t, day)
			day.lacksCopy = true
			requireExactTakeover(t, day)
		})
	}
}

func TestTakeoverKeepsABusyDayWithManyRefundedVoidsExact(t *testing.T) {
	requireExactTakeover(t, voidedDay{[]int64{5003, 7011, 9029, 11047}, 150, 0, false, false})
	requireExactTakeover(t, voidedDay{[]int64{5003, 7011, 9029, 11047}, 150, 200, true, false})
}

func TestReplayFindsManyRefundedVoids(t *testing.T) {
	for _, refundedCents := range [][]int64{
		{5003, 7011, 9029, 11047}, {503, 611, 629, 747, 755, 790}, {40, 90, 520, 611, 700, 1300, 1999, 2500, 4100, 9000},
	} {
		requireExactTakeover(t, voidedDay{refundedCents, 300, 50, false, true})
	}
}

func requireExactTakeover(t *testing.T, day voidedDay) {
	t.Helper()
	s := newSyncedLaneStore(t)
	for index := range day.cancellationCount {
		id := fmt.Sprint("cancelled-", index)
		s.a.lines = append(s.a.lines, newSale(id, voidedSaleTime, int64(500+index)), newVoid("void-"+id, id, voidedSaleTime))
	}
	for index := range day.returnCount {
		s.a.lines = append(s.a.lines, newReturn(fmt.Sprint("return-", index), "", voidedSaleTime, int64(10+index)))
	}
	var lateVoids []simulate.Transaction
	for index, cents := range day.refundedCents {
		id := fmt.Sprint("refunded-", index)
		s.a.lines = append(s.a.lines, newSale(id, voidedSaleTime, cents))
		lateVoids = append(lateVoids, newVoid("void-"+id, id, voidedSaleTime))
	}
	s.tradeInBothLanes(voidedSaleTime)
	s.tradeInBothLanes(oneDay + 13*time.Hour)
	s.sendThrough(s.b, lateVoids...)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.settle()
	s.syncAsNewProcess()
	expected := s.sumCentral(cell.ViewPartition)
	if day.hasNewReturn {
		s.b.lines = append(s.b.lines, newReturn("new", "", voidedSaleTime, 40))
		expected.Add(sumTransactions(s.b.lines[len(s.b.lines)-1:]))
	}

	s.replaceAt(2*oneDay+12*time.Hour, !day.lacksCopy)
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

func TestTakeoverKeepsAnUndatedLineOffVerifiedDays(t *testing.T) {
	for _, isOnline := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 1)
		journal := slices.Concat(s.a.lines, s.b.lines)
		s.confirmInRelay(s.a, s.a, 2*oneDay+10*time.Hour+30*time.Minute, newMalformedSale("undated"))
		s.reportUntil(2*oneDay+13*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		s.requireGaps("rejected_transactions 2..2")

		s.takeOver()
		if !isOnline {
			s.sendHeartbeats()
		}
		s.syncAsNewProcess()
		s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
		s.requireGaps("rejected_transactions 2..2")
		s.closeWithCounts(journal, 2, 2)
		if s.isFlagged(0) || s.isFlagged(1) {
			t.Errorf("isOnline=%t: a verified day is flagged; the gaps are %q", isOnline, s.formatGaps())
		}
	}
}

func TestSecondDeliveryOfAMalformedLineIsNoConflictOfItsCorrection(t *testing.T) {
	const saleTime = oneDay + 10*time.Hour + 30*time.Minute
	for _, isReuse := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		lines := []simulate.Transaction{newMalformedSale("shared"), newSale("shared", saleTime, 5000)}
		expectedRejectionCount := 0
		if isReuse {
			slices.Reverse(lines)
			expectedRejectionCount = 1
		}
		for _, o := range []*testOutbox{s.b, s.a} { // The peer's copy precedes the origin's claim.
			s.confirmInRelay(o, s.a, saleTime, lines...)
			s.reportUntil(s.clock.now.Sub(testStart)+time.Hour, o)
			s.restart(s.disk.CopyFiles())
		}
		report := s.sendThrough(&testOutbox{laneID: "b", id: "b2"}, newVoid("void", "shared", saleTime+time.Hour))
		if len(report.Rejected) != expectedRejectionCount {
			t.Errorf("isReuse=%t: the rejections are %+v, expected %d", isReuse, report.Rejected, expectedRejectionCount)
		}
	}
}

// The lanes had not copied each other's lines, so a replay does not have their order.
func TestReplayOfACorrectionBeforeItsMalformedLineIsNoConflict(t *testing.T) {
	const saleTime = oneDay + 10*time.Hour + 30*time.Minute
	s := newSyncedLaneStore(t)
	s.confirmInRelay(s.b, s.b, saleTime, newMalformedSale("shared"))
	s.reportUntil(saleTime+time.Minute, s.b)
	s.confirmInRelay(s.a, s.a, saleTime+time.Minute, newSale("shared", saleTime, 5000))
	s.reportUntil(saleTime+2*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.takeOverAt(saleTime + 3*time.Hour)
	s.confirmInRelay(s.a, s.a, saleTime+3*time.Hour, newVoid("void", "shared", saleTime+3*time.Hour))
	if report := s.sendThrough(s.a); len(report.Rejected) > 0 {
		t.Errorf("the rejections are %+v, expected none", report.Rejected)
	}
}

// newMalformedSale returns a sale whose time is not valid.
func newMalformedSale(id string) simulate.Transaction {
	sale := newSale(id, 0, 5000)
	sale.Time = time.Time{}
	return sale
}
