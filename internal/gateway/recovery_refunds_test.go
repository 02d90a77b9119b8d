package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// Day 2 has too few shoppers for a cell, so its recovered refund is posted to a later day. Evidence then moves that
// refund to its sale's day, and both sides of the move must leave in one version.
func TestRefundThatMovesFromADayWithoutCellsCountsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	refund := newReturn("return", journal[20].ID, 2*oneDay+7*time.Hour, 40)
	journal = append(journal, s.tradeDays(3, 3)...)
	s.syncCentral()
	s.send(refund)
	s.adoptOnEmptyDisk()
	journal = append(journal, refund)
	s.sendForCodes(true, journal...)
	journal = append(journal, s.tradeDays(4, 4)...)
	requireRefundCents := func() {
		t.Helper()
		if cents := s.engine.cells.GetTotals()[cell.RefundCents]; cents != 40 {
			t.Fatalf("the cells have refund_cents %d, expected 40", cents)
		}
	}
	requireRefundCents()
	s.closeDaysWithTotals(journal)
	requireRefundCents()
	s.requireRefunds(1, "40")
}
