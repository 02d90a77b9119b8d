package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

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
