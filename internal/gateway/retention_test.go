package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

func TestUnreleasedSalesAddToAnAdoptedExpiredDay(t *testing.T) {
	var summed []cell.Cell
	for _, product := range []cell.Product{cell.RestOfStore, 5} {
		summed = append(summed, cell.Cell{Key: cell.Key{Day: getTestDay(0), Slot: cell.NoSlot, Product: product},
			Values: cell.Values{cell.SalesCents: 450, cell.Footfall: 10, cell.Shoppers: 10}})
	}
	for _, saleCount := range []int{3, 20} {
		s := newTestStore(t)
		s.advanceTo(10 * time.Hour)
		s.send(newSales("unreleased", saleCount, 10*time.Hour)...)
		block := &wire.Block{Day: int32(getTestDay(0)), Replace: true, Expired: true, ExpiredDigest: 77,
			Cells: cell.AppendRows(nil, summed)}
		summary := &wire.Summary{Version: 9, Digest: 77, RecordedThrough: testStart.Add(9 * time.Hour).Unix()}
		s.requireNoError(s.Rebase(crdt.VersionsPerEpoch, &wire.Delta{Summary: summary, Blocks: []*wire.Block{block}}))
		s.settle()
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.getRecorded()
		totals, err := s.GetTotals()
		if expected := 900 + 100*int64(saleCount); err != nil || totals.Released.SalesCents != expected {
			t.Errorf("released %+v, expected %d cents; error %v", totals.Released, expected, err)
		}
		cells, err := s.engine.cells.ReadDay(getTestDay(0))
		if err != nil || cells[0].Slot != cell.NoSlot {
			t.Errorf("the expired day has cells %v, expected no hourly one; error %v", cells, err)
		}
	}
}

func TestSettleAddsToAMultiDayCellIfNoDayHasSales(t *testing.T) {
	s := newTestStore(t)
	span := []cell.Cell{{Key: cell.Key{Day: getTestDay(-5), Span: 3, Slot: cell.NoSlot},
		Values: cell.Values{cell.SalesCents: 1200, cell.Footfall: 12, cell.Shoppers: 12}}}
	block := &wire.Block{Day: int32(getTestDay(-5)), Replace: true, Cells: cell.AppendRows(nil, span)}
	summary := &wire.Summary{Version: 9, Digest: cell.SumHashes(span), RecordedThrough: testStart.Add(-oneDay).Unix()}
	s.requireNoError(s.Rebase(crdt.VersionsPerEpoch, &wire.Delta{Summary: summary, Blocks: []*wire.Block{block}}))
	s.send(newSales("a", 4, 0)...)
	s.settle()
	if totals, err := s.GetTotals(); err != nil || totals.Released.SalesCents != 1600 || s.GetSummary().PostedLate == nil {
		t.Errorf("released %+v, expected 1600 cents and a posting; error %v", totals.Released, err)
	}
}

func (s *testStore) setCorrectionWindow(dayCount int) {
	s.t.Helper()
	next := *s.catalog
	next.Revision, next.CorrectionWindowDays = next.Revision+1, dayCount
	s.config.Catalog = &next
	s.requireNoError(s.SetCatalog(&next))
}

func TestDuplicateMovesNoRefundAfterTheWindowIsRaised(t *testing.T) {
	s := newTestStore(t)
	s.setCorrectionWindow(7)
	s.tradeOnDay(0)
	s.tradeOnDay(7)
	refund := newReturn("r", "d0-0", 7*oneDay+2*time.Hour, 40)
	s.send(refund)
	s.setCorrectionWindow(30)
	s.requireRefunds(0, "0")
	s.send(refund)
	s.requireRefunds(7, "40")
}

func TestLoweredWindowHidesNoLostLateSales(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 11)
	s.syncCentral()
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.requireSalesOrGap(3690)
	s.setCorrectionWindow(7)
	s.advanceTo(s.clock.now.Sub(testStart) + time.Hour)
	s.replaceDisk(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.requireSalesOrGap(3690)
}

// newStoreWithUnreleasedReturn withholds a return, paid on day 12, of a sale of day 1.
func newStoreWithUnreleasedReturn(t *testing.T) *testStore {
	s := newTestStore(t)
	s.send(newReturn("first", "", 0, 5))
	journal := s.tradeDays(0, 11)
	s.syncCentral()
	s.send(newReturn("unreleased", journal[20].ID, 12*oneDay+7*time.Hour, 40))
	return s
}

func TestLoweredWindowKeepsTheCaveatOfALostReturn(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.replaceDisk(nil)
	s.syncCentral()
	for _, dayCount := range []int{9, 7} {
		s.setCorrectionWindow(dayCount)
		s.requireRefunds(1, "0 inexact")
		s.rebuild()
		s.syncCentral()
		s.requireRefunds(1, "0 inexact")
	}
}

func TestLossAfterALoweredWindowHasTheShorterCaveat(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.setCorrectionWindow(7)
	s.tradeDays(12, 14)
	s.settle()
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.tradeDays(15, 15)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.requireRefunds(1, "40 inexact") // The void of the return of day 12 may be lost.
	s.requireRefunds(2, "0")
	s.requireRefunds(10, "0 inexact")
}

func TestWindowThatIsLoweredBeforeAGatewayIsReplacedHidesNoLostReturn(t *testing.T) {
	s := newStoreWithUnreleasedReturn(t)
	s.setCorrectionWindow(7)
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(1, "0 inexact")
}

// loseVoidOfAnOldSalesReturn returns a store that has lost the void, on day 10, of a return of a sale of day 1. The
// correction window has 7 days. The second result is the tills' journal.
func loseVoidOfAnOldSalesReturn(t *testing.T) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	s.setCorrectionWindow(7)
	journal := s.tradeDays(0, 6)
	refund := newReturn("return", journal[20].ID, 7*oneDay+7*time.Hour, 40)
	s.send(refund)
	journal = append(journal, s.tradeDays(7, 9)...)
	s.syncCentral()
	void := newVoid("void", refund.ID, 10*oneDay+7*time.Hour)
	s.send(void)
	s.adoptOnEmptyDisk()
	return s, append(journal, refund, void)
}

func TestLostRefundFlagsItsSaleDayBeforeTheWindow(t *testing.T) {
	s, _ := loseVoidOfAnOldSalesReturn(t)
	s.requireRefunds(1, "40 inexact")
	s.requireRefunds(0, "0")
}

func TestReplayCorrectsASaleDayBeforeTheWindow(t *testing.T) {
	s, journal := loseVoidOfAnOldSalesReturn(t)
	s.sendForCodes(true, journal...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(1, "0")
}

func TestReplayWithoutTheSaleKeepsItsDayUnverified(t *testing.T) {
	s, journal := loseVoidOfAnOldSalesReturn(t)
	s.sendForCodes(true, journal[40:]...)
	s.closeDaysWithTotals(journal[40:])
	s.requireRefunds(1, "40 inexact")
}
