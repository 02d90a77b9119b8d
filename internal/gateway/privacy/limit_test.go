package privacy_test

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
)

func TestDayStaysWithinTheCellLimit(t *testing.T) {
	const categoryCount, hourCount, minShoppers = 12_000, 23, 2
	s := newTestStore(t)
	s.catalog.Privacy.MinShoppers = minShoppers
	var lines []basket.Line
	for index := range categoryCount {
		lines = append(lines, basket.Line{Category: cell.Product(len(s.catalog.Products)), Units: 1, AmountCents: 1})
		s.catalog.Products = append(s.catalog.Products, chain.Product{Named: chain.Named{ID: fmt.Sprint("c", index)}})
	}
	for index := range hourCount * minShoppers {
		sale := s.buildTransaction(fmt.Sprintf("7 %02d:00", index/minShoppers))
		sale.Lines = lines
		s.buffer.AddSale(sale)
		if index == hourCount {
			s.advanceClock("7 11:05")
		}
	}
	s.advanceClock("8 06:05")
	cells := s.released[cell.GetDay(s.parseTime("7 00:00"))]
	var sums [cell.ViewRefundsPaid]int64
	for _, c := range cells {
		sums[c.View] += c.Values[cell.SalesCents]
	}
	if len(cells) > cell.MaxCellsPerDay || sums[cell.ViewPartition] != categoryCount*hourCount*minShoppers {
		t.Errorf("the day has %d cells, with %d cents", len(cells), sums[cell.ViewPartition])
	}
	if sums[cell.ViewBreakdownIn] == 0 {
		t.Error("the folded hours have no daily breakdown")
	}
}
