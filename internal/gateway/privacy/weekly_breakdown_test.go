package privacy_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// addSlowDay adds three hours of 10 baskets of d1c0. In each, hourlyCounts[i] of the baskets also have d0's category i.
func (s *testStore) addSlowDay(day int, hourlyCounts ...int) {
	for hour := 10; hour < 13; hour++ {
		tillTime, remainingCount := fmt.Sprintf("%d %d:30", day, hour), 10
		for index, count := range hourlyCounts {
			s.addSales(count, tillTime, "d1c0", fmt.Sprint("d0c", index))
			remainingCount -= count
		}
		s.addSales(remainingCount, tillTime, "d1c0")
	}
}

// tradeSlowDays adds one such day for each of days, from Thursday, January 7. The week is from January 4 to 10.
func (s *testStore) tradeSlowDays(days ...[]int) {
	for index, hourlyCounts := range days {
		s.advanceClock(fmt.Sprint(7+index, " 09:00"))
		s.addSlowDay(7+index, hourlyCounts...)
	}
}

func TestWeeklyBreakdownLeavesOnceAtTheCloseOfItsLastDay(t *testing.T) {
	s := newTestStore(t)
	s.tradeSlowDays([]int{3, 2, 1}, []int{3, 2, 1})
	s.advanceClock("11 06:00")
	s.expectCells(cell.ViewWeeklyIn)
	s.buffer = restartBuffer(t, s.buffer, s.catalog)
	for _, now := range []string{"11 06:05", "20 00:00"} {
		s.advanceClock(now)
		s.expectCells(cell.ViewWeeklyIn, "4 d0c0 sales=1800", "4 d0 sales=1800")
		s.expectCells(cell.ViewWeeklyOut, "4 d0 sales=-3600", "4 d0c0")
	}
}

func TestCategoryThatMayHaveBeenFoldedIsDeferredToTheWeek(t *testing.T) {
	for _, firstCount := range []int{0, 1} {
		s := newTestStore(t)
		s.tradeSlowDays([]int{firstCount, 3, 3}, []int{4, 3, 3}, []int{4, 3, 3})
		s.advanceClock("11 06:05")
		for day, isExpected := range map[int]bool{7: false, 8: false, 9: true} {
			if columns := s.listColumns(getJanuaryDay(day)); slices.Contains(columns, fmt.Sprint(day, " d0c0")) != isExpected {
				t.Errorf("firstCount=%d: the columns are %q, expected d0c0: %t", firstCount, columns, isExpected)
			}
		}
		s.expectCells(cell.ViewWeeklyIn,
			fmt.Sprint("4 d0c0 sales=", 1200+300*firstCount), "4 d0c1 sales=2700", "4 d0c2 sales=2700")
	}
}

func TestImportedWeekWaitsForItsLastDay(t *testing.T) {
	s := newTestStore(t)
	s.advanceClock("20 10:00")
	for day := 8; day <= 10; day++ {
		s.expectCells(cell.ViewWeeklyIn)
		s.addSlowDay(day, 2, 2, 2)
		s.runBuffer(privacy.RunOptions{Now: s.now, CloseDays: []cell.Day{getJanuaryDay(day)}})
	}
	s.expectCells(cell.ViewWeeklyIn, "4 d0c0 sales=1800", "4 d0c1 sales=1800", "4 d0c2 sales=1800")
}

func TestShortCorrectionWindowKeepsNoWeeklyRows(t *testing.T) {
	s := newTestStore(t)
	s.catalog.CorrectionWindowDays = 13
	s.tradeSlowDays([]int{3, 3, 3}, []int{3, 3, 3})
	s.advanceClock("9 06:05")
	if shoppers := s.buffer.ListShoppers(); len(shoppers) > 0 {
		t.Errorf("the Buffer holds %d shoppers of closed days, expected none", len(shoppers))
	}
}

func TestRetractedDailyBreakdownLeavesTheWeeklyOne(t *testing.T) {
	for retractionTime, expected := range map[string][]string{
		"10 08:00": {"4 d0c0 sales=1800", "4 d0c1 sales=1800", "4 d0c2 sales=1800"}, "11 08:00": nil,
	} {
		s := newTestStore(t)
		s.tradeSlowDays([]int{3, 3, 3}, []int{3, 3, 3}, []int{3, 3, 3})
		s.advanceClock(retractionTime)
		// Only an earlier release folded days whose partition has nothing but rests of department.
		day, rest := getJanuaryDay(8), s.catalog.Departments[chain.NewIndex(s.catalog).Departments["d1"]].Rest
		s.released[day] = slices.DeleteFunc(s.released[day], func(c cell.Cell) bool { return c.View == cell.ViewPartition })
		values := cell.Values{cell.SalesCents: 1, cell.Shoppers: 10}
		s.released.Apply([]cell.Cell{
			{Key: cell.Key{Day: day, Slot: 10, Product: rest}, Values: values},
			{Key: cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewBreakdownOut, Product: rest}, Values: values},
		})
		s.addSales(1, "8 15:00", "d2c0")
		s.settleStore()
		s.advanceClock("12 00:00")
		s.expectCells(cell.ViewWeeklyIn, expected...)
	}
}

// TestWeeklyKeysDoNotIdentifyALoneBasket tries every basket for the one shopper of an hour. No category is one shopper
// short of k on a day or in the week.
func TestWeeklyKeysDoNotIdentifyALoneBasket(t *testing.T) {
	t.Parallel()
	catalog := compileCatalog(t, 10, "UTC")
	for loneDay, loneTime := range map[int]string{7: "7 06:30", 8: "8 21:30"} {
		basketCounts := map[string]int{}
		for _, categories := range listAllBaskets() {
			s := &testStore{t: t, catalog: catalog, buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{}}
			s.advanceClock("7 06:30")
			var keys []string
			for day := 7; day <= 8; day++ {
				if day == loneDay {
					s.addSales(1, loneTime, categories...)
				}
				for hour := 9; hour < 13; hour++ {
					tillTime := fmt.Sprintf("%d %02d:30", day, hour)
					s.addSales(12, tillTime, "d0c0", "d0c1", "d0c2")
					for _, rareCategory := range allCategories[3:] {
						s.addSales(2, tillTime, rareCategory)
					}
				}
				keys = append(keys, s.listReleasedKeys(fmt.Sprint(day+1, " 05:30"))...)
			}
			basketCounts[fmt.Sprint(keys, s.listReleasedKeys("11 07:00"))]++
			if len(s.released[getJanuaryDay(4)]) == 0 {
				t.Fatalf("the week of the basket %v has no breakdown", categories)
			}
		}
		if len(basketCounts) != 1 {
			t.Errorf("at %s, the baskets have %d outcomes, expected 1", loneTime, len(basketCounts))
		}
	}
}
