package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestVoidOfAVoidIsRejectedInEitherOrder(t *testing.T) {
	first := newVoidWithLines("first", "d0-0", oneDay+time.Hour, 100)
	for _, second := range []simulate.Transaction{
		newVoidWithLines("second", "first", oneDay+2*time.Hour, 100), newVoid("second", "first", oneDay+2*time.Hour),
	} {
		for _, order := range [][]simulate.Transaction{{first, second}, {second, first}} {
			s := newTestStore(t)
			s.tradeOnDay(0)
			s.tradeOnDay(1)
			s.sendForCodes(false, order[0])
			s.sendForCodes(false, order[1])
			s.settle()
			s.requireGaps("rejected_transactions 0..1")
			if cents := s.getRecorded().RefundCents; cents != 100 {
				t.Errorf("with %s first, refunds are %d cents, expected 100", order[0].ID, cents)
			}
		}
	}
}

func TestVoidThatIsTheOnlyLostTransactionOfItsDayIsNoticed(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(12 * time.Hour)
	s.send(newReturn("other", "", 12*time.Hour, 5), newReturn("mistake", "", 12*time.Hour, 900))
	journal, void := s.tradeDays(0, 1), newVoid("v", "mistake", oneDay+22*time.Hour)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.send(void)
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.closeWithTotals(0, 2190, 905, 20)
	s.advanceTo(3 * oneDay)
	s.closeWithCounts(append(journal, void), 1, 2)
	s.requireGaps("control_total_mismatch 1..1")
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 5 && !s.listUnverifiedDays().contains(getTestDay(0)) {
		t.Errorf("day 0 is exact, and has a voided refund of %d cents", cents-5)
	}
}

func TestMalformedVoidListsTheDayOfASaleThatArrivesLater(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	report, err := s.Ingest(parseLines(t, []byte(`{"id":"v","type":"void","original_id":"late",`+
		`"time":"2027-01-05T01:00:00Z","lines":[{"category":"c","units":1,"amount_cents":10.5}]}`)), false)
	if err != nil || len(report.Rejected) != 1 {
		t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
	s.send(append(newSales("lane", 20, time.Hour), newSale("late", time.Hour, 100))...)
	s.tradeOnDay(2)
	s.settle()
	if !s.hasGapOnDay(0) {
		t.Errorf("day 0 has the voided sale and is no gap; gaps are %q", s.formatGaps())
	}
}

func TestVoidOfAnIDThatNoAdoptedDayCanHoldCountsAsARefund(t *testing.T) {
	for _, isRebuild := range []bool{true, false} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 0)
		refund := newReturn("void", "", oneDay+7*time.Hour, 70)
		void := newVoid("void", "other-store", oneDay+7*time.Hour)
		void.Lines = refund.Lines
		s.send(void)
		journal = append(journal, newSales("b", 30, oneDay+8*time.Hour)...)
		s.send(journal...)
		s.advanceTo(oneDay + 10*time.Hour)
		s.syncCentral()
		if isRebuild {
			s.rebuild()
		} else {
			s.replaceDisk(nil)
		}
		s.syncCentral()
		s.send(append(journal, void)...)
		s.requireVerified(append(journal, refund))
	}
}

func TestControlTotalsEndTheGapOfACorrectedVoidWithoutAnID(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	line := []byte(`{"type":"void","original_id":"d0-0","time":"2027-01-05T01:00:00Z"}`)
	report, err := s.Ingest(parseLines(t, line), false)
	if err != nil || len(report.Rejected) != 1 {
		t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
	s.tradeOnDay(2)
	s.closeWithTotals(0, 2000, 0, 20)
	s.restart(s.disk.CopyFiles())
	s.requireGaps("rejected_transactions 0..1")
	s.send(newVoid("v", "d0-0", oneDay+time.Hour))
	s.closeWithTotals(0, 2000, 0, 20)
	s.closeWithTotals(1, 2000, 100, 20)
	if gaps := s.formatGaps(); gaps != "" {
		t.Errorf("the void is corrected, and the gaps are %q", gaps)
	}
}

func TestVoidOfAnUnknownIDCountsOnceAfterARestart(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.tradeDays(2, 2)
	void := newVoidWithLines("v", "other-store", 3*oneDay+7*time.Hour, 70)
	s.send(void)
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
	s.requireGaps("rejected_transactions 0..2") // The late window of day 1 is open.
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
