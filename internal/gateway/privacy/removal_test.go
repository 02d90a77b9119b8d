package privacy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/privacy/privacytest"
)

// repeatedDay is day 7 of a store, with the sales that a removal keeps and their copies.
type repeatedDay struct {
	*testStore
	privacy.Removal
}

func (d *repeatedDay) addOriginals(count, hour int) (originals []*basket.Transaction) {
	for range count {
		originals = append(originals, d.addSales(1, fmt.Sprintf("7 %02d:00", hour), "d0c0"))
	}
	d.Day, d.Kept = originals[0].Day, append(d.Kept, originals...)
	return originals
}

func (d *repeatedDay) addCopies(originals []*basket.Transaction, shift int) {
	for _, original := range originals {
		d.sequence++
		repeated := *original
		repeated.Sequence, repeated.Slot = d.sequence, cell.Slot(int(original.Slot)+shift)
		d.buffer.AddSale(&repeated)
		d.Removed = append(d.Removed, &repeated)
	}
}

func (d *repeatedDay) removeCopies() privacy.Release {
	return d.runBuffer(privacy.RunOptions{Now: d.now, Removals: []privacy.Removal{d.Removal}})
}

func TestRemovalRestoresEachHourThatHidesItsCopies(t *testing.T) {
	for name, c := range map[string]struct {
		otherCount, shift int
		expected          []string
	}{
		"same hour":  {10, 0, []string{"7T9 sales=3000 footfall=30", "7T12 sales=2000 footfall=20"}},
		"other zone": {10, -3, []string{"7T9 sales=3000 footfall=30", "7T12 d0c0 sales=2000 footfall=20"}},
		// The hour less twice its copies would be the other basket, so the copies leave with the next day's close.
		"one other basket": {1, 0, []string{"7 sales=8100 footfall=81"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := &repeatedDay{testStore: newTestStore(t)}
			originals := append(d.addOriginals(20, 9), d.addOriginals(20, 12)...)
			d.addOriginals(c.otherCount, 9)
			d.addCopies(originals, c.shift)
			d.now = d.parseTime("8 00:05")
			d.runBuffer(privacy.RunOptions{Now: d.now, CloseDays: []cell.Day{d.Day}})
			d.removeCopies()
			d.expectCells(cell.ViewPartition, c.expected...)
		})
	}
}

// Basket i has 4^i units, so the digits of a cell's units, from -1 to 2, say how often it holds each basket.
func TestRemovalLetsNoCombinationOfVersionsExposeFewShoppers(t *testing.T) {
	const minShoppers, basketCount = 3, 22
	checkedCount, hourlyCount := 0, 0
	for seed := range uint64(*historyCount) {
		random, catalog := rand.New(rand.NewPCG(seed, 9)), compileCatalog(t, minShoppers, "UTC")
		d := &repeatedDay{testStore: &testStore{
			t: t, catalog: catalog, buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{},
		}}
		var sums [][]int64
		observe := func(released privacy.Release) {
			for _, c := range released.Cells {
				digits := make([]int64, basketCount)
				for index, units := 0, c.Values[cell.Units]; index < basketCount && c.View == cell.ViewPartition; index++ {
					digits[index] = (units+1)&3 - 1
					units = (units - digits[index]) / 4
				}
				sums = append(sums, digits)
			}
		}
		d.advanceClock("7 00:10")
		var shoppers []basket.Shopper
		var repeated []*basket.Transaction
		repeatedShare, shift := pickValue(random, 0.1, 0.5, 0.9, 1), pickValue(random, 0, 0, -1, -5)
		for index := range basketCount {
			sale := d.buildTransaction(fmt.Sprintf("7 %02d:00", 9+random.IntN(3)), "d0c0")
			sale.Lines[0].Units = 1 << (2 * index)
			d.buffer.AddSale(sale)
			d.Day, d.Kept, shoppers = sale.Day, append(d.Kept, sale), append(shoppers, sale.Shopper)
			if random.Float64() < repeatedShare {
				repeated = append(repeated, sale)
			}
		}
		if random.IntN(2) == 0 {
			observe(d.runBuffer(privacy.RunOptions{Now: d.parseTime("7 14:10")}))
		}
		d.addCopies(repeated, shift)
		d.now = d.parseTime("8 00:05") // The store is not idle yet.
		observe(d.runBuffer(privacy.RunOptions{Now: d.now, CloseDays: []cell.Day{d.Day}}))
		if _, found := privacytest.FindExposedShoppers(sums, shoppers, minShoppers); found {
			continue // The copies themselves have exposed them.
		}
		observe(d.removeCopies())
		if exposed, found := privacytest.FindExposedShoppers(sums, shoppers, minShoppers); found {
			t.Errorf("seed %d: the removal exposes the shoppers %v", seed, exposed)
		}
		for _, c := range d.released[d.Day] {
			if footfall := c.Values[cell.Footfall]; c.View == cell.ViewPartition && footfall < minShoppers {
				t.Errorf("seed %d: the cell %v has %d baskets", seed, c.Key, footfall)
			}
		}
		checkedCount++
		if d.released.SumMeasure(catalog, cell.Footfall).WithHour == basketCount {
			hourlyCount++
		}
	}
	t.Logf("%d histories were checked, and %d kept every hour", checkedCount, hourlyCount)
	if checkedCount < *historyCount/2 || hourlyCount < checkedCount/4 {
		t.Error("too few histories were checked, or kept their hours")
	}
}
