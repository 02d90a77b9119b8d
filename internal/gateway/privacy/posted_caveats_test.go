package privacy_test

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// buildLine returns a transaction of one line of amountCents.
func (s *testStore) buildLine(tillTime string, amountCents int64) *basket.Transaction {
	transaction := s.buildTransaction(tillTime, "d0c0")
	transaction.Lines[0].AmountCents = amountCents
	return transaction
}

func hasCaveat(release privacy.Release, kind wire.Caveat_Kind, dayNumber int) bool {
	return slices.ContainsFunc(release.Caveats, func(caveat privacy.DatedCaveat) bool {
		return caveat.Kind == kind && caveat.Day == getJanuaryDay(dayNumber)
	})
}

func TestPostedSalesKeepTheirOwnHoursInCaveats(t *testing.T) {
	for positiveTime, isExpected := range map[string]bool{"7 11:00": true, "7 10:00": false} {
		s := newTestStore(t)
		s.addTradingDay("7")
		s.addTradingDay("8")
		s.buffer.AddSale(s.buildLine("7 10:00", -3000))
		s.buffer.AddSale(s.buildLine(positiveTime, 5000))
		s.advanceClock("9 06:04")
		release := s.runBuffer(privacy.RunOptions{Now: s.parseTime("9 06:05")})
		s.expectStatus("withheld [9] posted [7 8] crossed [7]")
		for _, kind := range []wire.Caveat_Kind{wire.Caveat_NEGATIVE_HOUR, wire.Caveat_NEGATIVE_HOURLY_CATEGORY} {
			if actual := hasCaveat(release, kind, 8); actual != isExpected {
				t.Errorf("with the positive line at %s, caveat %v is %t, expected %t", positiveTime, kind, actual, isExpected)
			}
		}
	}
}

func TestPostedNegativeRefundHasCaveatOnBookingDay(t *testing.T) {
	for refundCents, isExpected := range map[int64]bool{-300: true, 300: false} {
		s := newTestStore(t)
		s.advanceClock("7 11:00")
		s.buffer.AddReturn(s.buildLine("7 10:00", refundCents), nil)
		s.buffer.AddReturn(s.buildLine("7 11:00", 500), nil)
		s.addTradingDay("8")
		s.advanceClock("9 06:04")
		release := s.runBuffer(privacy.RunOptions{Now: s.parseTime("9 06:05")})
		s.expectStatus("withheld [9] posted [7 8] crossed [7]")
		if actual := hasCaveat(release, wire.Caveat_NEGATIVE_REFUND_PAID, 8); actual != isExpected {
			t.Errorf("with a refund of %d cents, the caveat is %t, expected %t", refundCents, actual, isExpected)
		}
	}
}

func TestRefundCaveatOfEarlierRunIsCopiedToBookingDay(t *testing.T) {
	s := newTestStore(t)
	s.addTradingDay("7")
	sale := s.addSales(1, "7 20:00", "d0c0")
	s.advanceClock("8 10:00")
	s.buffer.AddReturn(s.buildLine("8 10:00", -300), sale)
	s.advanceClock("9 06:04")
	release := s.runBuffer(privacy.RunOptions{Now: s.parseTime("9 06:05")})
	if !hasCaveat(release, wire.Caveat_NEGATIVE_REFUND_PAID, 8) {
		t.Fatalf("caveats are %v, expected NEGATIVE_REFUND_PAID on day 8", release.Caveats)
	}
	s.addTradingDay("9")
	paidDays := []cell.DayRange{{First: getJanuaryDay(8), Last: getJanuaryDay(8)}}
	release = s.runBuffer(privacy.RunOptions{Now: s.now, IsSettle: true, NegativeRefundDays: paidDays})
	s.expectCells(cell.ViewRefundsPaid, "9 refunds=-300")
	if !hasCaveat(release, wire.Caveat_NEGATIVE_REFUND_PAID, 9) {
		t.Fatalf("caveats are %v, expected NEGATIVE_REFUND_PAID on day 9", release.Caveats)
	}
}
