package workload

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The history has no weekly breakdowns, so that any build can write it. Each week that ends after it has one for each
// store that traded on all seven days: the real folding of a week of its size class. That week has other baskets than
// the store's days, so the sizes are realistic and the sums exact, but the bounds of a category are meaningless.

// buildWeeklyTemplates returns one template of weekly cells for each size class.
func (m *Model) buildWeeklyTemplates(categories [][]cell.Product, classSizes [SizeClassCount]float64) []*Template {
	week := cell.GetWeek(m.Catalog.GetWeekStart(StormDay))
	templates, err := buildTemplates(1, func(class, _ int) ([]cell.Cell, error) {
		if m.Cells == DenseCells { // Nothing is folded.
			return nil, nil
		}
		cells, err := foldDays(m.Catalog, week, func(day cell.Day) *daySales {
			return m.generateDaySales(day, class, int(day-week.First), classSizes[class], categories)
		})
		return slices.DeleteFunc(cells, func(c cell.Cell) bool { return !c.View.IsWeekly() }), err
	})
	if err != nil {
		panic(err) // The same code has folded the model's daily templates.
	}
	return templates
}

// ListWeeklyTemplates returns the weekly cells of each size class, with Day 0. The first call folds them.
func (m *Model) ListWeeklyTemplates() []*Template { return m.getWeeklyTemplates() }

// FindWeeklyTemplate returns the index in ListWeeklyTemplates of the breakdown that store has released by version for
// the week from firstDay.
func (m *Model) FindWeeklyTemplate(store chain.StoreCode, firstDay cell.Day, version uint64) (index int, found bool) {
	week := cell.GetWeek(firstDay)
	if week.Last < StormDay {
		return 0, false
	}
	for day := week.Last; day >= week.First; day-- {
		if m.CountReleasedHours(store, day, version) < hoursPerDay {
			return 0, false
		}
	}
	return int(m.sizeRanks[store] / 2), true
}

// appendWeeklyCells appends the weekly cells that store releases after fromVersion, up to toVersion.
func (m *Model) appendWeeklyCells(cells []cell.Cell, store chain.StoreCode, fromVersion, toVersion uint64) []cell.Cell {
	openDay, _ := m.GetReleasedThrough(store, toVersion)
	for firstDay := m.Catalog.GetWeekStart(StormDay); firstDay < openDay; firstDay += cell.DaysPerWeek {
		_, isOld := m.FindWeeklyTemplate(store, firstDay, fromVersion)
		if index, found := m.FindWeeklyTemplate(store, firstDay, toVersion); found && !isOld {
			for _, c := range m.ListWeeklyTemplates()[index].Cells {
				c.Day = firstDay
				cells = append(cells, c)
			}
		}
	}
	return cells
}
