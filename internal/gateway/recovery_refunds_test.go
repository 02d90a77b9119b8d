package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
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

// A settle has posted the recovered refund of day 3 to day 4, which is still open when evidence moves the refund.
func TestRefundThatMovesFromAnOpenDayCountsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 2)
	refund := newReturn("return", journal[20].ID, 3*oneDay+7*time.Hour, 40)
	sales := newSales("morning", 20, 4*oneDay+9*time.Hour)
	s.advanceTo(4*oneDay + 9*time.Hour)
	s.send(sales...)
	s.settle()
	s.syncCentral()
	s.send(refund)
	s.adoptOnEmptyDisk()
	journal = append(append(journal, refund), sales...)
	s.sendForCodes(true, journal...)
	s.advanceTo(4*oneDay + 11*time.Hour)
	s.send(newSales("noon", 20, 4*oneDay+11*time.Hour)...)
	s.settle()
	moved := basket.Amount{Cents: 40, Units: 1}
	_, err := s.updateState(func(e *engine) error {
		e.applyCorrections(balance.Corrections{
			getTestDay(1): {Refunds: moved}, getTestDay(3): {Refunds: basket.Amount{}.Subtract(moved)},
		})
		return e.runRelease(privacy.RunOptions{})
	})
	s.requireNoError(err)
	if cents := s.engine.cells.GetTotals()[cell.RefundCents]; cents != 40 {
		t.Errorf("the cells have refund_cents %d, expected 40", cents)
	}
}
