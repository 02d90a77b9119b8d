package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
				s.requireGaps("gateway_replaced 0..0")
				s.restart(s.disk.CopyAfterPowerLoss(nil))
			}
			all := slices.Concat(sent, first, second)
			s.closeDaysWithTotals(all)
			s.requireGaps("gateway_replaced 0..0, control_total_mismatch 0..0")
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

func TestRefundsOfAnotherDayDoNotHideAMissingRefund(t *testing.T) {
	first := newPricedSales("a", 20, time.Hour, 100)
	second := append(newPricedSales("b", 20, oneDay, 100), newReturn("counted", "b-0", oneDay+time.Hour, 50))
	for _, cents := range []int64{35, 80} {
		s := newRestoredStore(t, slices.Concat(first, second))
		sent := slices.Concat(first, []simulate.Transaction{newReturn("missing", "a-0", 2*time.Hour, cents)})
		s.send(sent...)
		s.settle()
		s.requireGaps("gateway_replaced 0..1") // Day 1 may have a void of the missing refund.
		s.send(second...)
		s.requireVerified(slices.Concat(sent, second))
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

// TestRandomRestoresWithVoids compares net amounts, because a restore can turn a cancellation into a refund.
// One sale in 15 is voided, and some voids arrive after a settle or hours late, which a replay does not show.
func TestRandomRestoresWithVoids(t *testing.T) {
	t.Parallel()
	clearedCount := 0
	for seed := range uint64(*restoreSeeds) * 2 {
		random, s := rand.New(rand.NewPCG(seed, 8)), newTestStore(t)
		feed := voidlessFeed{s.newFeed(seed, []int{25, 150, 600}[seed%3])}
		var journal, delayed []simulate.Transaction
		trade := func() {
			for range 1 + random.IntN(30) {
				end := s.clock.now.Add(time.Duration(10+random.IntN(120)) * time.Minute)
				sent := append(feed.ReadUntil(end), delayed...)
				delayed = nil
				for _, sale := range sent {
					if sale.Type != "sale" || random.IntN(15) != 0 {
						continue
					}
					void := newVoid(fmt.Sprint("void-", sale.ID), sale.ID, sale.Time.Sub(testStart))
					if seed%2 == 0 && random.IntN(8) == 0 {
						delayed = append(delayed, void)
					} else {
						sent = append(sent, void)
					}
				}
				s.send(sent...)
				journal = append(journal, sent...)
				s.advanceTo(end.Sub(testStart))
				if random.IntN(12) == 0 {
					s.settle()
				}
			}
		}
		trade()
		var backup map[string][]byte
		s.syncCentral()
		if random.IntN(2) == 0 {
			backup = s.disk.CopyFiles()
		}
		trade()
		s.syncCentral()
		if random.IntN(2) == 0 {
			trade()
		}
		s.settle()
		expected := s.getRecorded()
		s.replaceDisk(backup)
		s.syncCentral()
		s.send(journal...)
		s.settle()
		s.closeDaysWithTotals(journal)
		if s.formatGaps() != "" {
			continue
		}
		clearedCount++
		actual := s.getRecorded()
		if actual.SalesCents-actual.RefundCents != expected.SalesCents-expected.RefundCents ||
			actual.Units-actual.RefundUnits != expected.Units-expected.RefundUnits {
			t.Errorf("seed %d has no gap, and recorded %+v; expected the net amounts of %+v", seed, actual, expected)
		}
	}
	t.Logf("%d of %d seeds cleared their gaps", clearedCount, 2**restoreSeeds)
	if clearedCount < *restoreSeeds/2 {
		t.Error("fewer than a quarter of the seeds cleared their gaps")
	}
}
