package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// newPricedSales returns newSales with amounts of firstCents, firstCents+1 and so on.
func newPricedSales(prefix string, count int, sinceStart time.Duration, firstCents int64) []simulate.Transaction {
	sales := newSales(prefix, count, sinceStart)
	for index := range sales {
		sales[index].Lines[0].AmountCents = firstCents + int64(index)
	}
	return sales
}

// newRestoredStore releases journal on day 3, connects with an empty disk, and verifies days 1 to 3.
func newRestoredStore(t *testing.T, journal []simulate.Transaction) *testStore {
	s := newTestStore(t)
	s.advanceTo(3 * oneDay)
	s.send(journal...)
	s.requireExact(journal)
	s.advanceTo(3*oneDay + time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(4 * oneDay)
	for offset := 1; offset <= 3; offset++ {
		totals := s.getTillTotals(journal, offset)
		s.closeWithTotals(offset, totals.SalesCents, totals.RefundCents, totals.Footfall)
	}
	return s
}

func TestLateSalesAreNoReplay(t *testing.T) {
	first, second := newPricedSales("a", 20, time.Hour, 100), newPricedSales("b", 15, 2*time.Hour, 300)
	late := newPricedSales("late", 50, time.Hour, 700)
	for name, sent := range map[string][]simulate.Transaction{
		"in one hour":                late,
		"in every hour":              slices.Concat(late, newPricedSales("later", 40, 2*time.Hour, 900)),
		"after one hour's replay":    slices.Concat(first, late),
		"in the hour of no replay":   slices.Concat(second, late),
		"with the day's exact total": slices.Concat(first, newPricedSales("twin", 15, time.Hour, 300)),
	} {
		t.Run(name, func(t *testing.T) {
			s := newRestoredStore(t, slices.Concat(first, second))
			s.send(sent...)
			for range 2 { // The first settle releases the excess, after which the day's totals are equal.
				s.settle()
				s.requireUnverifiedDays("0..0")
				s.restart(s.disk.CopyAfterPowerLoss(nil))
			}
			all := slices.Concat(sent, first, second)
			s.closeDaysWithTotals(all)
			s.requireUnverifiedDays("0..0")
			if gaps := s.formatGaps(); !strings.HasSuffix(gaps, "control_total_mismatch 0..0") {
				t.Fatalf("gaps are %q, expected a mismatch on day 0", gaps)
			}
			s.send(all...)
			s.requireVerified(all)
		})
	}
}

func TestReplayFollowedByLateSalesIsVerified(t *testing.T) {
	journal := slices.Concat(newPricedSales("a", 20, time.Hour, 100), newPricedSales("b", 15, 2*time.Hour, 300))
	s := newRestoredStore(t, journal)
	for _, prefix := range []string{"late", "later"} {
		journal = append(journal, newPricedSales(prefix, 50, time.Hour, 700)...)
		s.send(journal...)
		s.requireVerified(journal)
	}
}

// The adopted cells have the refund by sale date only, because its own day has too few shoppers. A settle before the
// refund also posts that day's first sales to the day before.
func TestReplayOfARefundWithoutADayOfPaymentIsVerified(t *testing.T) {
	for _, isSettled := range []bool{false, true} {
		s := newTestStore(t)
		var journal []simulate.Transaction
		record := func(transactions ...simulate.Transaction) {
			s.advanceTo(transactions[0].Time.Sub(testStart))
			s.send(transactions...)
			journal = append(journal, transactions...)
		}
		record(newSales("a", 20, time.Hour)...)
		record(newSales("b", 2, oneDay+time.Hour)...)
		if isSettled {
			s.settle()
		}
		record(append(newSales("c", 2, oneDay+3*time.Hour), newReturn("refund", "a-0", oneDay+3*time.Hour, 50))...)
		record(newSales("d", 40, 2*oneDay+time.Hour)...)
		record(newSales("e", 20, 2*oneDay+8*time.Hour)...)
		s.advanceTo(2*oneDay + 10*time.Hour)
		s.syncCentral()
		s.replaceDisk(nil)
		s.syncCentral()
		s.send(journal...)
		s.requireVerified(journal)
	}
}

func TestTillBacklogDoesNotClearADayWithoutCells(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(8*time.Hour + 30*time.Minute)
	s.syncCentral()
	lost, queued := newSales("lost", 20, 8*time.Hour), newSales("queued", 20, 9*time.Hour)
	s.send(lost...)
	s.config.ManualTime = testStart.Add(11 * time.Hour)
	s.restart(nil)
	s.syncCentral()
	s.send(queued...)
	s.advanceTo(13 * time.Hour)
	s.requireGaps("gateway_replaced 0..0")
	s.send(lost...)
	s.requireVerified(slices.Concat(lost, queued))
}
