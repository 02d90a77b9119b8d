package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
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
