package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/oracle"
)

// measureCentralChange returns what an observer of the central totals learns from the time until sinceStart.
func (s *testStore) measureCentralChange(sinceStart time.Duration) oracle.Totals {
	s.syncCentral()
	before := s.sumCentral(cell.ViewPartition)
	s.advanceTo(sinceStart)
	s.syncCentral()
	after := s.sumCentral(cell.ViewPartition)
	return oracle.Totals{
		SalesCents: after.SalesCents - before.SalesCents, RefundCents: after.RefundCents - before.RefundCents,
		Footfall: after.Footfall - before.Footfall,
	}
}

// Limit: a quiet store must reconcile, so its total reveals a late basket, without its hour or category.
// See docs/limits.md, and journal/bugs/privacy.md#forced-release-shows-few-shoppers.
func TestQuietStoreRevealsNoTotalOfFewShoppers(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	before := s.listDetailedCells()
	if change := s.measureCentralChange(3 * oneDay); change != (oracle.Totals{SalesCents: 100, Footfall: 1}) {
		t.Errorf("the totals changed by %+v, expected the late basket of 100 cents", change)
	}
	for _, c := range s.listDetailedCells() {
		if !slices.Contains(before, c) {
			t.Errorf("cell %+v has gained the late basket with an hour or a product", c)
		}
	}
}

// No store can pass both this test and the previous one.
func TestIdleReleasePublishesNoLoneBasket(t *testing.T) {
	if knownbug.ExpectFailure(t, "has published the late basket alone") {
		return
	}
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	if change := s.measureCentralChange(3 * oneDay); change != (oracle.Totals{}) {
		t.Errorf("the idle release has published the late basket alone: the totals changed by %+v", change)
	}
}

// listDetailedCells returns the central cells that have an hour or a product.
func (s *testStore) listDetailedCells() []cell.Cell {
	return slices.DeleteFunc(s.central.ListCells(), func(c cell.Cell) bool {
		return c.Slot == cell.NoSlot && c.Product == cell.RestOfStore
	})
}

// Limit: a day's refunds are exact, so they reveal its only refund, without its hour or category. For a batch of
// refunds, see privacy.TestRefundsReviseDayCellUnderThresholdOrByConfiguration.
// See docs/limits.md, and journal/bugs/privacy.md#single-refund-is-readable.
func TestSingleRefundIsNotReadable(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(11 * time.Hour)
	refund := newReturn("refund", "", 10*time.Hour, 4217)
	refund.Shopper = "returner"
	s.send(append(newSales("a", 30, 10*time.Hour), refund)...)
	if change := s.measureCentralChange(oneDay + 7*time.Hour); change.RefundCents != 4217 {
		t.Errorf("the refunds changed by %d cents, expected 4217", change.RefundCents)
	}
	for _, c := range s.listDetailedCells() {
		if c.Values[cell.RefundCents] != 0 {
			t.Errorf("cell %+v has the refund with an hour or a product", c)
		}
	}
}

func TestRebuiltCellsMayDifferUntilTheNextClaim(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	s.syncCentral()
	s.advanceTo(oneDay + 8*time.Hour)
	s.restart(s.disk.CopyFiles())
	afterRestart := s.MayDifferFromCentral()
	s.rebuild()
	s.restart(s.disk.CopyFiles())
	s.advanceTo(oneDay + 20*time.Hour)
	afterRebuild := s.MayDifferFromCentral()
	s.syncCentral()
	if afterRestart || !afterRebuild || s.MayDifferFromCentral() {
		t.Errorf("MayDifferFromCentral is %t after a restart, %t after a rebuild and %t after a claim",
			afterRestart, afterRebuild, s.MayDifferFromCentral())
	}
}
