package workload

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	foldedVariantCount = 4
	// salesPerReturn is the number of sales for each linked return within a template.
	salesPerReturn = 40
)

// buildFoldedTemplates runs one day of synthetic baskets through a privacy.Buffer for each template.
func buildFoldedTemplates(
	history History, catalog *chain.Catalog, categories [][]cell.Product, classSizes [SizeClassCount]float64,
) ([]*Template, error) {
	variantCount := max(foldedVariantCount/history.CellMultiplier, 1)
	return buildTemplates(variantCount, func(class, variant int) ([]cell.Cell, error) {
		return foldDays(catalog, cell.DayRange{First: StormDay, Last: StormDay}, func(day cell.Day) *daySales {
			return history.generateDaySales(day, class, variant, classSizes[class], categories)
		})
	})
}

// daySales is indexed by hour.
type daySales [hoursPerDay][]basket.Transaction

// generateDaySales returns the sales of one variant of a size class, dated day.
func (h History) generateDaySales(
	day cell.Day, class, variant int, classSize float64, categories [][]cell.Product,
) *daySales {
	basketCount := int(math.Round(classSize * float64(h.BasketsPerStore)))
	var salesByHour daySales
	for copyIndex, products := range categories {
		seed := h.hashKey(streamTemplate, uint64(class), uint64(variant*maxCellMultiplier+copyIndex))
		for _, sale := range generateSales(seed, basketCount, products) {
			sale.Day, sale.ReceivedAt = day, day.Time().Add(time.Duration(sale.Slot)*time.Hour)
			salesByHour[sale.Slot] = append(salesByHour[sale.Slot], sale)
		}
	}
	return &salesByHour
}

// generateSales returns one store's undated sales of a day. products replaces the simulated categories, by rank.
func generateSales(seed uint64, basketCount int, products []cell.Product) []basket.Transaction {
	simulated := simulate.NewChain(simulate.Options{Seed: seed, BasketsPerDay: basketCount})
	productsByID := make(map[string]cell.Product, len(products))
	for rank, category := range simulated.Categories {
		productsByID[category.ID] = products[rank]
	}
	sales := make([]basket.Transaction, basketCount)
	for index, generated := range simulated.GenerateExactSales(0, StormDay, basketCount) {
		sale := &sales[index]
		sale.Slot = cell.Slot(generated.Time.Hour())
		if generated.Shopper != "" {
			sale.Shopper = basket.Shopper(xxh3.HashStringSeed(generated.Shopper, seed))
		}
		sale.Lines = make([]basket.Line, len(generated.Lines))
		for lineIndex, line := range generated.Lines {
			sale.Lines[lineIndex] = basket.Line{
				Category: productsByID[line.Category], Units: line.Units, AmountCents: line.AmountCents,
			}
		}
	}
	return sales
}

// foldDays returns the cells of days.First that a store has released once days have closed and it has settled, with
// Day 0.
func foldDays(catalog *chain.Catalog, days cell.DayRange, generate func(cell.Day) *daySales) ([]cell.Cell, error) {
	buffer, released := privacy.NewBuffer(catalog, 0), privacy.MemoryCells{}
	var sequence uint64
	for day := days.First; day <= days.Last; day++ {
		for hour, sales := range generate(day) {
			for index := range sales {
				sale := &sales[index]
				sequence += 2
				sale.Sequence = sequence
				buffer.AddSale(sale)
				if index%salesPerReturn == salesPerReturn-1 {
					refund := *sale
					refund.Sequence, refund.Lines = sequence+1, sale.Lines[:1]
					buffer.AddReturn(&refund, sale)
				}
			}
			options := privacy.RunOptions{Now: day.Time().Add(time.Duration(hour+1)*time.Hour + privacy.GracePeriod)}
			if hour == hoursPerDay-1 {
				options.IsSettle, options.CloseDays = day == days.Last, []cell.Day{day}
			}
			release, err := buffer.Run(options, released)
			if err != nil {
				return nil, err
			}
			released.Apply(release.Cells)
		}
	}
	var cells []cell.Cell
	for _, c := range released[days.First] {
		c.Day = 0
		if !c.Values.IsEmpty() {
			cells = append(cells, c)
		}
	}
	return cells, nil
}
