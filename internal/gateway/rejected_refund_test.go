package gateway

import (
	"fmt"
	"testing"
	"time"
)

// sendMalformed sends a refund of kind with a fractional amount, dated 01:00 of day 1.
func (s *testStore) sendMalformed(id, kind, originalID string) {
	s.t.Helper()
	line := fmt.Appendf(nil, `{"id":%q,"type":%q,"original_id":%q,"time":"2027-01-05T01:00:00Z",`+
		`"lines":[{"category":"c","units":1,"amount_cents":10.5}]}`, id, kind, originalID)
	report, err := s.Ingest(parseLines(s.t, line), false)
	if err != nil || len(report.Rejected) != 1 {
		s.t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
}

func TestMalformedVoidOfALaterSaleEndsWithItsCorrection(t *testing.T) {
	for _, id := range []string{"v", ""} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		s.sendMalformed(id, "void", "late")
		s.send(append(newSales("lane", 20, time.Hour), newSale("late", time.Hour, 100))...)
		s.tradeOnDay(2)
		s.closeWithTotals(0, 4100, 0, 41)
		s.closeWithTotals(1, 2000, 0, 20)
		s.restart(s.disk.CopyFiles())
		s.requireGaps("rejected_transactions 0..1")
		s.send(newVoid("v", "late", oneDay+time.Hour))
		s.requireGaps("")
	}
}

func TestMalformedVoidListsTheDayOfAnAdoptedSale(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.sendMalformed("v", "void", journal[0].ID)
	s.requireGaps("gateway_replaced 2..2, rejected_transactions 1..2")
	s.requireUnverifiedDays("0..2")
}

func TestRejectedReturnListsTheDayOfItsSaleWhileItsOwnDayIsAGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.sendMalformed("r", "return", "d0-0")
	s.tradeOnDay(2)
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireGaps("rejected_transactions 0..1")
	s.send(newReturn("corrected", "d0-0", oneDay+time.Hour, 10))
	s.closeWithTotals(1, 2000, 10, 20)
	s.requireGaps("")
}

func TestVoidWithAFutureTimeListsTheDayOfItsSaleUntilThatIsCleared(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.sendForCodes(false, newVoid("v", "d0-0", 9*oneDay))
	s.tradeOnDay(2)
	_, err := s.ClearGaps(getTestDay(1), getTestDay(9))
	s.requireNoError(err)
	s.tradeOnDay(3)
	s.requireGaps("rejected_transactions 0..0, cleared 1..1, cleared 9..9")
	_, err = s.ClearGaps(getTestDay(0), getTestDay(0))
	s.requireNoError(err)
	s.tradeOnDay(4)
	s.requireGaps("cleared 0..1, cleared 9..9")
}

// Only an id shows that two refunds are one. A shopper can be refunded the same amount twice.
func TestReturnUnderAnotherIDThanAWaitingVoidIsAnotherRefund(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	voidTime := 2*oneDay + 12*time.Hour
	s.advanceTo(voidTime)
	s.send(newSales("new", 20, voidTime)...)
	s.sendForCodes(false, newVoidWithLines("v", "other-store", voidTime, 70))
	s.send(append(journal, newReturn("r", "", voidTime, 70))...)
	s.settle()
	if cents := s.getRecorded().RefundCents; cents != 140 {
		t.Errorf("refunds are %d cents, expected 140", cents)
	}
}

func TestVoidOfARejectedSaleListsNoUnreplayedDay(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.sendForCodes(false, newVoid("v", "s", 4*oneDay), newSale("s", 4*oneDay, 100))
	s.requireGaps("gateway_replaced 2..2, rejected_transactions 2..2, rejected_transactions 4..4")
}

func TestRejectedReturnListsTheDayOfItsSalesVoid(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.sendMalformed("r", "return", "d0-0")
	s.tradeOnDay(2)
	s.tradeOnDay(3)
	s.send(newVoid("v", "d0-0", 3*oneDay+time.Hour))
	s.tradeOnDay(4)
	s.requireGaps("rejected_transactions 0..1, rejected_transactions 3..3")
	s.send(newReturn("corrected", "d0-0", oneDay+time.Hour, 10))
	s.closeWithTotals(1, 2000, 10, 20)
	s.requireGaps("")
}
