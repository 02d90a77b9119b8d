package gateway

// Verdicts that depend on a deletion or on an operator.

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// The void's own lines differ from its sale's, and the lanes replay the two in either order.
func TestEachSuccessorKeepsTheOwnLinesOfAVoidOfADeletedSale(t *testing.T) {
	for _, saleID := range []string{"a33h0m0s-0", "b33h0m0s-0"} {
		s := newLaneStoreWithWindow(t, 4)
		s.tradeDays(0, 9)
		s.sendThrough(s.a, newVoidWithLines("void", saleID, 9*oneDay+10*time.Hour, 70))
		s.tradeDays(10, 11)
		s.requireSameRefundsAfterTakeover(11)
		s.requireSameRefundsAfterTakeover(13)
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
}

// The late sale is of the deleted day, but follows its deleted sales.
func TestVoidThatOvertakesASaleBesideADeletionTakesEffect(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 1)
	s.reportUntil(2*oneDay+time.Hour, s.a, s.b) // It ends the log segment of day 1.
	s.tradeDays(2, 5)
	s.reportUntil(5*oneDay+13*time.Hour, s.a, s.b)
	s.requireDeleted("a33h0m0s-0")
	s.sendThrough(s.a, newVoid("void", "late", 5*oneDay+13*time.Hour))
	s.sendThrough(s.b, newSale("late", oneDay+20*time.Hour, 700))
	for _, hasTakeover := range []bool{false, true} {
		if hasTakeover {
			s.recoverAt(5*oneDay + 14*time.Hour)
		}
		if cents := s.getRecorded().RefundCents; cents != 700 {
			t.Errorf("hasTakeover=%t: the refunds are %d cents, expected 700", hasTakeover, cents)
		}
	}
}

// The lane that is replayed first has the conflict, so only the verdict keeps it from owning the id.
func TestReplayRejectsAResolvedConflictAndNotItsOwner(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 2)
	const saleTime = 2*oneDay + 10*time.Hour
	s.sendThrough(s.a, newSale("b57h0m0s-0", saleTime, 500), newSale("again", saleTime, 500))
	s.resolveRejections("b57h0m0s-0")
	s.tradeDays(3, 3)
	s.takeOverAt(3*oneDay + 12*time.Hour)
	if result := s.closeWithTotals(2, 4500, 0, 41); result.HasMismatch {
		t.Errorf("the tills' totals differ by %v, expected no difference", result.Differences)
	}
}

func TestReplaySavesAResolvedLineThatWasSentAgain(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 2)
	correct, sales := s.config.Catalog, []simulate.Transaction{newSale("sale", 2*oneDay+10*time.Hour, 500)}
	s.reviseCatalog(closeAfterDay1)
	s.sendThrough(s.a, sales...)
	s.resolveRejections("sale")
	s.reviseCatalog(func(catalog *chain.Catalog) { catalog.Stores = correct.Stores })
	if report := s.sendThrough(s.a, sales...); report.Accepted != 1 {
		t.Fatalf("the report is %+v, expected the sale to be accepted", report)
	}
	s.tradeDays(3, 3)
	s.recoverAt(3*oneDay + 12*time.Hour)
	if result := s.closeWithTotals(2, 4500, 0, 41); result.HasMismatch {
		t.Errorf("the tills' totals differ by %v, expected no difference", result.Differences)
	}
}
