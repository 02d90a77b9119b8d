package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

// No outbox has an edit that 0.5.0 has applied.
func TestReplayThatDiffersFromASettledDayFlagsItAndMovesNoRefund(t *testing.T) {
	s := newLaneStoreWithWindow(t, 14)
	s.tradeDays(0, 12)
	s.sendRefunds(refundedSaleTime, 12, false)
	s.tradeDays(13, 13)
	s.editWindow(7)
	s.tradeDays(14, 14)
	for _, lastDay := range []time.Duration{14, 16} {
		s.requireSameRefundsAfterLoss(s.config.Catalog, lastDay)
		if days := s.GetStatus().Unverified; len(days) == 0 || days[0].First != getTestDay(2) {
			t.Fatalf("after day %d the unverified days are %v, expected day 2 first", lastDay, days)
		}
	}
}

func TestVoidOfASaleOnTheDayBeforeTheReplayKeepsItsRefund(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 1)
	s.tradeInBothLanes(oneDay + 20*time.Hour)
	s.tradeDays(2, 5)
	s.clock.now = testStart.Add(6*oneDay + 10*time.Hour)
	s.sendRefunds(oneDay+20*time.Hour, 6, true)
	s.tradeDays(6, 20)
	if refunds := s.listCentralRefunds(20); refunds[6][1] != 1200 {
		t.Fatalf("the refunds by day are %v, expected 1200 cents paid on day 6", refunds)
	}
	s.requireSameRefundsAfterTakeover(20)
	s.requireUnverifiedDays("")
}

// replaceAfterResolvedRejection has a sale of 500 cents on day 2, which edit has rejected and a new id has replaced.
func replaceAfterResolvedRejection(t *testing.T, edit func(*chain.Catalog), hasCopy bool) *laneStore {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 2)
	correct, sale := s.config.Catalog, newSale("rejected", 2*oneDay+10*time.Hour, 500)
	sale.Currency = "EUR"
	s.reviseCatalog(edit)
	s.sendThrough(s.a, sale)
	s.reviseCatalog(func(catalog *chain.Catalog) { catalog.Stores, catalog.Currency = correct.Stores, "EUR" })
	s.sendThrough(s.a, newSale("again", 2*oneDay+10*time.Hour, 500))
	_, err := s.ResolveRejections([]string{"rejected"})
	s.requireNoError(err)
	s.tradeDays(3, 3)
	s.requireGaps("")
	s.requireUnverifiedDays("")
	s.replaceAt(3*oneDay+12*time.Hour, hasCopy)
	s.tradeDays(4, 5)
	return s
}

func closeAfterDay1(catalog *chain.Catalog) { catalog.Stores[0].Closed = new(getTestDay(1)) }

func setOtherCurrency(catalog *chain.Catalog) { catalog.Currency = "USD" }

func TestTakeoverFlagsTheDayOfAResolvedRejection(t *testing.T) {
	for name, edit := range map[string]func(*chain.Catalog){
		"closed": closeAfterDay1, "currency": setOtherCurrency,
	} {
		t.Run(name, func(t *testing.T) { replaceAfterResolvedRejection(t, edit, false).requireUnverifiedDays("0..3") })
	}
}

func TestTotalsVerifyTheDayOfAResolvedRejectionAfterATakeover(t *testing.T) {
	for _, edit := range []func(*chain.Catalog){closeAfterDay1, setOtherCurrency} {
		s := replaceAfterResolvedRejection(t, edit, true)
		if result := s.closeWithTotals(2, 4500, 0, 41); result.HasMismatch {
			t.Errorf("the tills' totals differ by %v, expected no difference", result.Differences)
		}
		s.tradeDays(6, 6)
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
}

func TestOtherLanesDoNotProveTheSalesOfAnUnexpectedLane(t *testing.T) {
	for _, c := range []chain.Lane{{ID: "c", From: new(getTestDay(3))}, {ID: "c", To: new(getTestDay(-1))}} {
		for _, isReleased := range []bool{false, true} {
			s := newLaneStore(t)
			s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"}, c)
			s.tradeDays(0, 2)
			version := s.GetSummary().Version
			s.sendThrough(&testOutbox{laneID: "c", id: "c1"}, newSale("kiosk", 2*oneDay+10*time.Hour, 500))
			s.sendHeartbeats()
			if s.GetSummary().Version != version {
				t.Fatal("the sale has made a version before the next release")
			}
			s.restart(s.disk.CopyFiles())
			if isReleased { // Too few shoppers keep the sale withheld.
				s.reportUntil(2*oneDay+13*time.Hour, s.a, s.b)
				s.syncCentral()
			}
			s.recoverAt(2*oneDay + 14*time.Hour)
			s.reportUntil(3*oneDay-time.Minute, s.a, s.b)
			s.requireUnverifiedDays("0..2")
		}
	}
}

func TestReplayedVoidIsNoGapBesideALaterOwnerOfItsOriginalID(t *testing.T) {
	for _, reuseDay := range []time.Duration{7, 10} {
		s := newLaneStoreWithWindow(t, 4)
		s.tradeDays(0, 1)
		s.sendThrough(s.a, newSale("reused", oneDay+10*time.Hour, 500))
		s.tradeDays(2, 4)
		s.sendThrough(s.a, newVoid("void", "reused", 4*oneDay+10*time.Hour))
		s.tradeDays(5, reuseDay)
		s.sendThrough(s.a, newSale("reused", reuseDay*oneDay+10*time.Hour, 700))
		s.tradeDays(reuseDay+1, 20)
		s.requireGaps("")
		s.takeOverAt(20*oneDay + 12*time.Hour)
		s.tradeDays(21, 22)
		s.requireGaps("")
		if cents := s.sumCentralDay(int(reuseDay))[cell.SalesCents]; cents != 4700 {
			t.Errorf("day %d has %d cents, expected 4700", reuseDay, cents)
		}
	}
}

func TestTakeoverKeepsASilenceWhoseReferenceDaysAreNotReplayed(t *testing.T) {
	const outageDay = 9
	s := newLaneStoreWithWindow(t, 4)
	tradeDay := func(day time.Duration) {
		for hour := time.Duration(9); hour < 18; hour++ {
			if sinceStart := day*oneDay + hour*time.Hour; hour == 9 || hour == 17 {
				s.confirmInRelay(s.a, s.a, sinceStart, newSales(sinceStart.String(), 20, sinceStart)...)
			} else if day != outageDay { // The hours of 7 shoppers are folded.
				s.confirmInRelay(s.a, s.a, sinceStart, newSales(sinceStart.String(), 7, sinceStart)...)
			}
		}
		s.reportUntil(day*oneDay+19*time.Hour, s.a, s.b)
		s.syncCentral()
	}
	for day := range time.Duration(26) {
		tradeDay(day)
	}
	s.requireGaps("no_transactions 9..9")
	s.recoverAt(25*oneDay + 20*time.Hour)
	tradeDay(26)
	tradeDay(27)
	s.closeWithRecordedCounts(25, 25)
	s.requireGaps("no_transactions 9..9")
}

func TestTotalsOfASalesDayEndNoGapOfALostReportedReturn(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 3)
	_, err := s.ReportRejections([]RejectedReceipt{{ID: "return", Day: getTestDay(3), OriginalID: "a33h0m0s-0"}})
	s.requireNoError(err)
	s.tradeDays(4, 4)
	s.requireGaps("rejected_transactions 1..1, rejected_transactions 3..3")
	s.recoverAt(4*oneDay + 12*time.Hour)
	s.closeWithTotals(1, 4000, 0, 40)
	s.closeWithCount(1, 40)
	s.tradeDays(5, 5)
	s.closeWithCount(4, 40)
	s.requireGaps("rejected_transactions 1..1, rejected_transactions 3..3")
	s.sendThrough(s.a, newReturn("return", "a33h0m0s-0", 3*oneDay+10*time.Hour, 100))
	s.closeWithTotals(3, 4000, 100, 40)
	s.closeWithCount(3, 41) // The successor cannot know that the rejection was no void.
	s.tradeDays(6, 6)
	s.requireGaps("")
}

func TestTotalsEndTheGapOfARejectionBeforeAClearedOneAfterATakeover(t *testing.T) {
	checkRejectionBeforeAClearedOne(t, true)
}

// Both rejected lines are sales, but the successor has only their days.
// See journal/bugs/clearing-leaves-an-earlier-rejection-a-gap.md.
func TestTotalsEndTheGapOfALostRejectionBeforeAClearedOne(t *testing.T) {
	if knownbug.ExpectFailure(t, `gaps are "rejected_transactions 1..1, cleared 3..3"`) {
		return
	}
	checkRejectionBeforeAClearedOne(t, false)
}

func checkRejectionBeforeAClearedOne(t *testing.T, hasCopy bool) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 3)
	_, err := s.ReportRejections([]RejectedReceipt{{ID: "first", Day: getTestDay(1)}, {ID: "second", Day: getTestDay(3)}})
	s.requireNoError(err)
	s.tradeDays(4, 4)
	s.replaceAt(4*oneDay+12*time.Hour, hasCopy)
	s.sendThrough(s.a, newSale("first", oneDay+10*time.Hour, 100))
	s.closeWithRecordedCounts(1, 1)
	_, err = s.ClearGaps(getTestDay(3), getTestDay(3))
	s.requireNoError(err)
	s.tradeDays(5, 6)
	s.closeWithRecordedCounts(4, 4)
	s.requireGaps("cleared 3..3")
}

func TestReplayedVoidIsNoGapBesideAnOriginalThatWasDeleted(t *testing.T) {
	for _, replaysFirst := range []bool{false, true} {
		for _, isSameLane := range []bool{false, true} {
			s := newLaneStoreWithWindow(t, 4)
			s.tradeDays(0, 8)
			saleID := map[bool]string{true: "a33h0m0s-0", false: "b33h0m0s-0"}[isSameLane]
			s.sendThrough(s.a, newVoid("void", saleID, 8*oneDay+10*time.Hour))
			s.tradeDays(9, 15)
			s.requireGaps("")
			s.takeOver()
			if replaysFirst {
				s.sendHeartbeats()
			}
			s.syncAsNewProcess()
			s.tradeDays(16, 17)
			s.requireGaps("")
			s.requireUnverifiedDays("")
		}
	}
}

func TestTakeoverAppliesNoVoidThatHadLackedItsDeletedSale(t *testing.T) {
	checkVoidsOfDeletedSales(t, true)
}

func TestReplayAppliesNoVoidOfADeletedSale(t *testing.T) {
	checkVoidsOfDeletedSales(t, false)
}

func checkVoidsOfDeletedSales(t *testing.T, hasCopy bool) {
	t.Helper()
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 1)
	s.reportUntil(2*oneDay+time.Hour, s.a, s.b) // It ends the log segment of day 1.
	s.tradeDays(2, 5)
	s.reportUntil(5*oneDay+13*time.Hour, s.a, s.b)
	s.sendRefunds(oneDay+9*time.Hour, 5, true)
	s.tradeDays(6, 7)
	s.requireGaps("")
	if hasCopy {
		s.requireSameRefundsAfterTakeover(7)
	} else {
		s.requireSameRefundsAfterLoss(s.config.Catalog, 7)
	}
}

func TestReplayedVoidOfADeletedSaleIsNoGapOfAnUnsettledDay(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 8)
	s.sendThrough(s.a, newVoid("void", "a33h0m0s-0", 8*oneDay+10*time.Hour))
	s.tradeDays(9, 9)
	s.requireGaps("")
	s.takeOverAt(9*oneDay + 12*time.Hour)
	s.tradeDays(10, 16)
	if gaps := s.formatGaps(); gaps != "" {
		t.Errorf("the gaps are %q after the takeover, expected none", gaps)
	}
}
