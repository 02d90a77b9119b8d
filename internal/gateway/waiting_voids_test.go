package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestGapOfAQuarantinedVoidEndsWithTheReplayOfItsSale(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.tradeDays(2, 2)
	s.send(newVoidWithLines("v", journal[0].ID, 3*oneDay+7*time.Hour, 100))
	s.syncCentral()
	s.closeDaysWithTotals(journal)
	if !s.hasGapOnDay(0) {
		t.Fatalf("control totals ended the gap of day 0; gaps are %q", s.formatGaps())
	}
	s.send(journal...) // Day 1 may have a return of the voided sale.
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 100 || s.hasGapOnDay(0) || s.hasGapOnDay(1) {
		t.Errorf("day 0 has refunds of %d cents, expected 100; gaps are %q, expected none on days 0 and 1",
			cents, s.formatGaps())
	}
}

func TestResubmittedUnknownVoidCountsOnceAfterARestart(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.tradeDays(2, 2)
	void := newVoidWithLines("v", "other-store", 3*oneDay+7*time.Hour, 70)
	if codes := s.sendForCodes(false, void); codes == "" {
		t.Fatal("the void was accepted before the replay")
	}
	s.send(journal...)
	s.advanceTo(3*oneDay + 11*time.Hour)
	s.restart(s.disk.CopyFiles())
	if entries, err := s.ListRejected(); len(entries) != 0 || err != nil {
		t.Fatalf("ListRejected: %+v, %v; expected no entry", entries, err)
	}
	s.send(void)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 70 {
		t.Errorf("refunds are %d cents, expected 70", cents)
	}
}

func TestGapOfAMalformedVoidCoversItsSaleUntilItIsCorrected(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.tradeOnDay(2)
	_, err := s.Ingest(parseLines(t, []byte(`{"id":"v","type":"void","original_id":"d0-0","time":"never"}`)), false)
	s.requireNoError(err)
	s.restart(s.disk.CopyFiles())
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireGaps("rejected_transactions 0..0, rejected_transactions 2..2")
	s.send(newVoid("v", "d0-0", 2*oneDay))
	s.requireGaps("")
}

func TestControlTotalsDoNotEndTheGapOfAVoidBeforeItsOriginal(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.tradeOnDay(2)
	s.sendForCodes(false, newVoid("v", "d1-0", 12*time.Hour))
	s.closeWithTotals(0, 2000, 0, 20)
	s.closeWithTotals(1, 2000, 0, 20)
	s.requireGaps("rejected_transactions 0..1")
}

func TestLaterVoidsHaveABoundedLength(t *testing.T) {
	const voidCount = 3000
	var merged []laterVoids
	for second := range int64(voidCount) {
		merged = mergeLaterVoids(merged, []laterVoids{{Time: second, Sales: voidTotals{Cents: 1, Count: 1}}})
	}
	var sum voidTotals
	for _, voids := range merged {
		sum.add(voids.Sales)
	}
	if limit := maxExactVoidCount + voidCount/laterVoidSeconds; len(merged) > limit || sum.Count != voidCount {
		t.Errorf("%d entries hold %d voids, expected at most %d entries with %d", len(merged), sum.Count, limit, voidCount)
	}
}

func TestVoidOnAnIntactDayWaitsForAnAdoptedOriginal(t *testing.T) {
	s := newTestStore(t)
	firstDay, secondDay := s.tradeDays(0, 0), s.tradeDays(1, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.send(secondDay...)
	s.syncCentral()
	s.sendForCodes(false, newVoidWithLines("v", firstDay[0].ID, oneDay+11*time.Hour, 100))
	s.settle()
	if !s.hasGapOnDay(0) {
		t.Errorf("day 0 lacks its refund and is no gap; gaps are %q", s.formatGaps())
	}
	s.send(firstDay...)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 100 {
		t.Errorf("refunds are %d cents, expected 100", cents)
	}
}
