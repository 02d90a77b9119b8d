package privacy_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

func TestCategoryHasHourlyCellsOnceItsFirstShoppersAreFolded(t *testing.T) {
	for _, mode := range []string{"one run", "hourly runs", "hourly restarts"} {
		t.Run(mode, func(t *testing.T) {
			s := newTestStore(t)
			for index, counts := range [][2]int{{10, 9}, {11, 10}, {11, 10}} {
				s.addSales(counts[0], fmt.Sprintf("7 %d:00", 10+index), "d0c0")
				s.addSales(counts[1], fmt.Sprintf("7 %d:00", 10+index), "d0c1")
				if mode != "one run" {
					s.advanceClock(fmt.Sprintf("7 %d:05", 11+index))
				}
				if mode == "hourly restarts" {
					s.buffer = restartBuffer(t, s.buffer, s.catalog)
				}
			}
			s.addSales(10, "8 00:00", "d0c0") // Each day has its own first shoppers.
			s.addSales(1, "8 00:00", "d0c1")
			s.settleStore()
			s.expectCells(cell.ViewPartition, "7T10 sales=1900 footfall=19",
				"7T11 d0c0 sales=1100 footfall=21", "7T11 d0 sales=1000",
				"7T12 d0c0 sales=1100 footfall=21", "7T12 d0c1 sales=1000", "8T0 sales=1100 footfall=11")
		})
	}
}

func TestOnlyDistinctIdentifiedBuyersQualifyACategory(t *testing.T) {
	s := newTestStore(t)
	s.addSales(10, "7 10:00", "d0c1")
	ninth := s.addSales(9, "7 10:00", "d0c0")
	repeated := s.buildTransaction("7 10:00", "d0c0")
	repeated.Shopper = ninth.Shopper
	s.buffer.AddSale(repeated)
	s.buffer.AddSale(s.buildLine("7 10:00", 0))
	s.addSales(10, "7 11:00", "d0c0")
	s.isAnonymous = true
	s.addSales(1, "7 10:00", "d0c0")
	s.settleStore()
	s.expectCells(cell.ViewPartition, "7T10 sales=2100 footfall=22", "7T11 d0 sales=1000 footfall=10")
}

// The rows of adopted cells are lost, so they add no shopper to the columns of the day's breakdown.
func TestAdoptedCellsQualifyNoCategory(t *testing.T) {
	s := newTestStore(t)
	s.addSales(10, "7 10:00", "d0c0")
	s.addSales(10, "7 11:00", "d0c0") // These are lost with the Buffer.
	s.advanceClock("7 11:05")
	s.buffer = privacy.NewBuffer(s.catalog, 0)
	s.addSales(11, "7 11:00", "d0c0")
	s.addSales(12, "7 12:00", "d0c0")
	s.runBuffer(privacy.RunOptions{Now: s.parseTime("7 12:05")})
	s.advanceClock("8 06:05")
	s.expectCells(cell.ViewPartition,
		"7T10 sales=1000 footfall=10", "7T11 sales=1100 footfall=11", "7T12 d0c0 sales=1200 footfall=12")
	s.expectCells(cell.ViewBreakdownIn, "7 d0c0 sales=1100")
}

// listAllBaskets returns the 511 non-empty subsets of allCategories.
func listAllBaskets() [][]string {
	baskets := [][]string{nil}
	for _, category := range allCategories {
		for _, categories := range baskets {
			baskets = append(baskets, append(slices.Clone(categories), category))
		}
	}
	return baskets[1:]
}

// listReleasedKeys is advanceClock, and returns the key and the mark of each cell of each version.
func (s *testStore) listReleasedKeys(text string) (keys []string) {
	s.now = s.parseTime(text)
	for s.buffer.IsRunDue(s.now) {
		keys = append(keys, s.formatKeys(s.runBuffer(privacy.RunOptions{Now: s.buffer.GetNextRunTime()})))
	}
	return keys
}

func (s *testStore) formatKeys(release privacy.Release) (text string) {
	for _, c := range release.Cells {
		text += fmt.Sprint(c.Key, !s.catalog.Products[c.Product].IsCategory() && c.Values[cell.ExclusiveSales] != 0)
	}
	return text
}

// TestReleasedKeysDoNotIdentifyALoneBasket tries every basket for the one shopper of an hour. No category is one
// shopper short of k, and the department d2 is under k.
func TestReleasedKeysDoNotIdentifyALoneBasket(t *testing.T) {
	t.Parallel()
	catalog := compileCatalog(t, 10, "UTC")
	for _, loneTime := range []string{"7 06:30", "7 21:30"} {
		basketsByOutcome := map[string][][]string{}
		for _, categories := range listAllBaskets() {
			s := &testStore{t: t, catalog: catalog, buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{}}
			s.advanceClock("7 06:30")
			s.addSales(1, loneTime, categories...)
			for hour := 9; hour < 15; hour++ {
				tillTime := fmt.Sprintf("7 %02d:30", hour)
				s.addSales(12, tillTime, "d0c0", "d1c0")
				s.addSales(7, tillTime, "d0c1")
				s.addSales(4, tillTime, "d0c2")
				for _, rareCategory := range []string{"d1c1", "d1c2", "d2c0"} {
					s.addSales(1, tillTime, rareCategory)
				}
			}
			outcome := strings.Join(s.listReleasedKeys("8 07:00"), ",")
			basketsByOutcome[outcome] = append(basketsByOutcome[outcome], categories)
		}
		if len(basketsByOutcome) > 1 {
			for _, baskets := range basketsByOutcome {
				t.Errorf("at %s, the keys distinguish %d baskets, such as %v, from the others", loneTime, len(baskets), baskets[0])
			}
		}
	}
}

// TestThinHoursDoNotSpillToRestOfStore has busy hours, in which most categories reach k, between hours of about k
// shoppers or fewer. Every sale must keep its category by day.
func TestThinHoursDoNotSpillToRestOfStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s, random := newTestStore(t), rand.New(rand.NewPCG(seed, 3))
		s.advanceClock("7 06:30")
		for index, basketCount := range []int{3, 12, 40, 150, 200, 200, 150, 40, 12, 3} {
			for range basketCount {
				s.addSales(1, fmt.Sprintf("7 %02d:30", 6+index),
					pickValue(random, allCategories...), pickValue(random, allCategories[:6]...))
			}
		}
		s.advanceClock("8 06:05")
		sums := s.released.SumMeasure(s.catalog, cell.SalesCents)
		if sums.WithCategory != sums.All || 4*sums.WithHourAndCategory < 3*sums.All {
			t.Errorf("seed %d: sales are %+v, expected all with a category, and 75%% with an hour too", seed, sums)
		}
	}
}

func TestFinalDayThatFoldsNothingKeepsItsFirstHour(t *testing.T) {
	for secondCount, expected := range map[int][]string{
		10: {"7T10 d0c0 sales=1100 footfall=21", "7T10 d1c0 sales=1000", "7T11 d0c0 sales=1000 footfall=10"},
		9:  {"7T10 sales=2000 footfall=20", "7T11 d0c0 sales=1000 footfall=10"},
	} {
		s := newTestStore(t)
		s.addSales(11, "7 10:00", "d0c0")
		s.addSales(secondCount, "7 10:00", "d1c0")
		s.addSales(10, "7 11:00", "d0c0")
		s.settleStore()
		s.expectCells(cell.ViewPartition, expected...)
	}
}

// TestDayThatFoldsOnlyALoneBasketDoesNotIdentifyIt tries every basket beside days that would fold nothing without it.
func TestDayThatFoldsOnlyALoneBasketDoesNotIdentifyIt(t *testing.T) {
	t.Parallel()
	catalog := compileCatalog(t, 10, "UTC")
	for _, steps := range []string{
		"trade7 lone7", "trade7 lone7 settle", "trade7 settle lone7", "trade7 settle lone7 settle",
		"trade7 settle trade7 lone7", "lone7 trade8", "lone7 trade8 settle", "trade7 lone8 settle",
		"trade7 settle lone7 trade8",
	} {
		basketCounts := map[string]int{}
		for _, categories := range listAllBaskets() {
			s := &testStore{t: t, catalog: catalog, buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{}}
			s.advanceClock("8 22:00")
			var keys []string
			for step := range strings.FieldsSeq(steps) {
				if day, found := strings.CutPrefix(step, "trade"); found {
					s.addSales(12, day+" 10:00", allCategories...)
					s.addSales(12, day+" 11:00", allCategories...)
				} else if day, found := strings.CutPrefix(step, "lone"); found {
					s.addSales(1, day+" 21:00", categories...)
				} else {
					keys = append(keys, s.formatKeys(s.settleStore()))
				}
			}
			basketCounts[fmt.Sprint(keys, s.listReleasedKeys("10 00:00"))]++
		}
		if len(basketCounts) != 1 {
			t.Errorf("%s: the baskets have %d outcomes, expected 1", steps, len(basketCounts))
		}
	}
}
