package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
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

// requireExactReplayInParts loses the disk after a day with a cancellation is released. It replays that day without
// the transactions of laterIDs, and then whole.
func requireExactReplayInParts(t *testing.T, hasControlTotals bool, laterIDs ...string) {
	s := newTestStore(t)
	journal := append(newSales("a", 20, time.Hour), newSale("cancelled", time.Hour, 500),
		newVoid("void", "cancelled", time.Hour), newReturn("return", "", time.Hour, 100))
	s.advanceTo(time.Hour)
	s.send(journal...)
	s.requireExact(journal)
	expected := s.getRecorded()
	s.advanceTo(4 * time.Hour)
	s.replaceDisk(nil)
	s.syncCentral()
	isLater := func(transaction simulate.Transaction) bool { return slices.Contains(laterIDs, transaction.ID) }
	s.send(slices.DeleteFunc(slices.Clone(journal), isLater)...)
	s.settle()
	s.restart(s.disk.CopyFiles())
	s.send(journal...)
	if hasControlTotals {
		s.closeDaysWithTotals(journal)
		s.requireGaps("")
	}
	s.requireCentralNet(journal)
	if recorded := s.getRecorded(); recorded != expected {
		t.Fatalf("the whole replay has recorded %+v, expected %+v", recorded, expected)
	}
	s.requireExact(journal)
}

func TestRestOfAReplayCountsOnceBesideACancellation(t *testing.T) {
	for _, hasControlTotals := range []bool{false, true} {
		for _, laterIDs := range [][]string{{"return"}, {"a-5"}, {"a-5", "return"}} {
			t.Run(fmt.Sprintf("later=%v,control_totals=%t", laterIDs, hasControlTotals), func(t *testing.T) {
				requireExactReplayInParts(t, hasControlTotals, laterIDs...)
			})
		}
	}
}

func TestHistoryReplayEndsOnlyTheCaveatOfARetainedReturn(t *testing.T) {
	for name, test := range map[string]struct {
		returnOffset                        int
		expectedSaleDay, expectedPaymentDay string
	}{
		"deleted return":  {2, "0 inexact", "65 inexact"},
		"retained return": {20, "65", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			journal := s.tradeDays(0, 0)
			s.syncCentral()
			s.replaceDisk(nil)
			s.syncCentral()
			for offset := 2; offset <= 35; offset++ {
				s.tradeOnDay(offset)
				if offset == test.returnOffset {
					s.send(newReturn("r", journal[0].ID, time.Duration(offset)*oneDay+time.Hour, 65))
				}
			}
			s.requireDeleted("d2-0")
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if codes := s.sendForCodes(true, journal...); codes != "" {
				t.Fatalf("codes = %q, expected no rejection", codes)
			}
			s.closeWithTotals(0, 2190, 0, 20)
			s.closeWithTotals(1, 0, 0, 0)
			s.requireRefunds(0, test.expectedSaleDay)
			s.requireRefunds(test.returnOffset, test.expectedPaymentDay)
			s.requireRefunds(test.returnOffset+1, "0")
		})
	}
}

func TestHistoryReplayOfAReturnKeepsTheFlagsOfADeletedVoid(t *testing.T) {
	const noon = oneDay + 12*time.Hour
	s := newTestStore(t)
	sale := s.tradeDays(0, 0)[0]
	s.syncCentral()
	backup := s.disk.CopyFiles()
	refund := newReturn("r", sale.ID, noon, 40)
	s.advanceTo(noon)
	s.send(refund)
	journal := append(s.tradeDays(1, 1), refund)
	s.settle()
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.send(newVoid("v", sale.ID, 2*oneDay+8*time.Hour))
	s.advanceTo(3 * oneDay)
	s.closeWithTotals(0, 2190, 0, 20)
	s.closeWithTotals(2, 0, 100, 0)
	for offset := 3; offset <= 35; offset++ {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("v")
	if codes := s.sendForCodes(true, journal...); codes != "" {
		t.Fatalf("codes = %q, expected no rejection", codes)
	}
	s.closeWithTotals(1, 2210, 40, 20)
	s.requireRefunds(0, "140 inexact")
	s.requireUnverifiedDays("0..2")
}

func TestReplayOfJoinedDaysKeepsTheCaveatOfAnUnmovedRefund(t *testing.T) {
	const returnTime = 2*oneDay + 8*time.Hour
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	// The late sale is posted from day 0 to day 2, which joins days 0 to 2 at the next restore.
	added := append(newSales("late", 1, 12*time.Hour), newReturn("r", journal[20].ID, returnTime, 65))
	s.advanceTo(returnTime)
	s.send(journal[:20]...)
	s.send(added...)
	journal = append(append(journal, added...), s.tradeDays(2, 3)...)
	s.requireRefunds(1, "0 inexact")
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.settle()
	s.syncCentral()
	s.requireGaps("")
	if !s.listUnverifiedDays().contains(getTestDay(1)) {
		s.requireRefunds(1, "65")
	}
}

// See journal/bugs/gateway-recovery.md#unreplayed-joined-day-becomes-refund.
func TestReplayThatOmitsAJoinedDayAddsNoRefund(t *testing.T) {
	const noon = 12 * time.Hour
	s := newTestStore(t)
	// The only sale of day 0 is posted to day 1, which joins the two days at the restore.
	s.advanceTo(noon)
	omitted := newSale("omitted", noon, 300)
	s.send(omitted)
	s.advanceTo(oneDay + noon)
	replayed := append(newSales("replayed", 20, oneDay+noon),
		newSale("cancelled", oneDay+noon, 500), newVoid("void", "cancelled", oneDay+noon))
	s.send(replayed...)
	replayed = append(replayed, s.tradeDays(2, 3)...)
	s.settle()
	s.syncCentral()
	expected := s.getRecorded()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(replayed...)
	s.settle()
	s.syncCentral()
	afterPartialReplay := s.getRecorded()
	s.send(omitted)
	s.settle()
	if recorded := s.getRecorded(); recorded != expected {
		t.Fatalf("recorded %+v after the replay of both days, expected %+v", recorded, expected)
	}
	if afterPartialReplay != expected {
		t.Fatalf("recorded %+v after the replay from day 1, expected %+v", afterPartialReplay, expected)
	}
}

func TestRejectedVoidOfAnUnknownIDCountsAfterAWholeReplay(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	lost := newSales("lost", 20, oneDay+7*time.Hour)
	s.send(lost...)
	s.advanceTo(oneDay + 9*time.Hour)
	s.send(newSales("reserve", 20, oneDay+8*time.Hour)...)
	s.advanceTo(oneDay + 10*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(oneDay + 12*time.Hour)
	void := newVoidWithLines("v", "other-store", oneDay+12*time.Hour, 70)
	s.sendForCodes(false, void)
	s.send(append(append(journal, lost...), newSales("reserve", 20, oneDay+8*time.Hour)...)...)
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.closeWithTotals(0, 2000, 0, 20)
	s.closeWithTotals(1, 4000, 0, 40)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 70 {
		t.Errorf("refunds are %d cents, expected 70; gaps are %q", cents, s.formatGaps())
	}
}
