package gateway

import (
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

// See journal/bugs/privacy.md#forced-release-shows-few-shoppers.
func TestQuietStoreRevealsNoTotalOfFewShoppers(t *testing.T) {
	if knownbug.ExpectFailure(t, `the totals changed by 1 baskets`) {
		return
	}
	change := newStoreWithLateBasket(t, oneDay+7*time.Hour).measureCentralChange(3 * oneDay)
	if change.Footfall > 0 && change.Footfall < 10 {
		t.Errorf("the totals changed by %d baskets and %d cents", change.Footfall, change.SalesCents)
	}
}

// See journal/bugs/privacy.md#single-refund-is-readable.
func TestSingleRefundIsNotReadable(t *testing.T) {
	if knownbug.ExpectFailure(t, `the refunds changed by 4217 cents`) {
		return
	}
	s := newTestStore(t)
	s.advanceTo(11 * time.Hour)
	refund := newReturn("refund", "", 10*time.Hour, 4217)
	refund.Shopper = "returner"
	s.send(append(newSales("a", 30, 10*time.Hour), refund)...)
	if change := s.measureCentralChange(oneDay + 7*time.Hour); change.RefundCents == 4217 {
		t.Errorf("the refunds changed by %d cents, which is one shopper's", change.RefundCents)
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
