package deviation

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const firstJudgedDay = modelFirstDay + baselineDays + historyDays

func (m *modelChain) findFalls(t testing.TB, day cell.Day) *Outcome {
	outcome, err := FindFalls(Request{
		Catalog: m.catalog, Index: m.index, Stores: m.listCodes(), Day: day, Execute: m.executeQuery,
	})
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func startModel(options modelOptions, firstDay cell.Day) *modelChain {
	m := newModelChain(options)
	for day := modelFirstDay; day < firstDay; day++ {
		m.addUsualDay(day)
	}
	return m
}

// accuracy counts the planted and the caught falls of stores, and of regions' categories.
type accuracy struct {
	falseCount, maxDailyFalseCount, testedCount int
	plantedCounts, caughtCounts                 [2]int
}

func (a accuracy) getCaughtPercent(level int) float64 {
	return 100 * float64(a.caughtCounts[level]) / float64(a.plantedCounts[level])
}

// measureAccuracy judges each day twice: with falls in 1% of the stores and in one region of 10% of the categories, and
// without any. A fall in an offline store counts as missed.
func measureAccuracy(t testing.TB, options modelOptions, dayCount int) (a accuracy) {
	m := startModel(options, firstJudgedDay)
	for day := firstJudgedDay; day < firstJudgedDay+cell.Day(dayCount); day++ {
		m.addUsualDay(day)
		usualDay, outcome := m.days[day], m.findFalls(t, day)
		a.falseCount, a.testedCount = a.falseCount+len(outcome.Falls), outcome.TestedCount
		a.maxDailyFalseCount = max(a.maxDailyFalseCount, len(outcome.Falls))

		var planted [2][]map[string]string
		isStorePlanted, regionsByCategory := make([]bool, m.storeCount), slices.Repeat([]int{-1}, m.categoryCount)
		for _, code := range m.random.Perm(m.storeCount)[:m.storeCount/100] {
			isStorePlanted[code] = true
			planted[0] = append(planted[0], map[string]string{model.DimensionStore: m.catalog.Stores[code].ID})
		}
		for _, category := range m.random.Perm(m.categoryCount)[:m.categoryCount/10] {
			regionsByCategory[category] = m.random.IntN(len(m.catalog.Regions))
			planted[1] = append(planted[1], map[string]string{
				model.DimensionRegion:   m.catalog.Regions[regionsByCategory[category]].ID,
				model.DimensionCategory: m.catalog.Products[category].ID,
			})
		}
		m.generateDay(day, func(store *chain.Store, category int) float64 {
			if category < 0 && isStorePlanted[store.Code] || category >= 0 && regionsByCategory[category] == store.Region {
				return plantedShare
			}
			return 1
		})
		falls := m.findFalls(t, day).Falls
		for level, labelSets := range planted {
			for _, labels := range labelSets {
				a.plantedCounts[level]++
				if slices.ContainsFunc(falls, func(fall Fall) bool { return maps.Equal(fall.Labels, labels) }) {
					a.caughtCounts[level]++
				}
			}
		}
		m.days[day] = usualDay
	}
	return a
}

func TestPlantedFallsAreCaughtBesideOfflineStores(t *testing.T) {
	const dayCount = 14
	a := measureAccuracy(t, modelOptions{seed: 1, storeCount: 600, offlineCount: 15, categoryCount: 50}, dayCount)
	if a.falseCount > dayCount || a.getCaughtPercent(0) < 90 || a.getCaughtPercent(1) < 90 {
		t.Errorf("%+v in %d days; expected at most one false alert a day, and 90%% of the falls", a, dayCount)
	}
}

func TestOfflineRegionRaisesNoAlertAndSilencesNoOther(t *testing.T) {
	m := startModel(modelOptions{seed: 2, storeCount: 240, categoryCount: 20}, firstJudgedDay)
	// Two stores of the first region stay online, and one of the second has a fall.
	isOffline := func(store *chain.Store) bool { return store.Region == 0 && store.Code >= 2 }
	m.generateDay(firstJudgedDay, func(store *chain.Store, category int) float64 {
		if category < 0 && (isOffline(store) || store.Code == 40) {
			return 0.5
		}
		return 1
	})
	for code := range m.catalog.Stores {
		m.days[firstJudgedDay].isOffline[code] = isOffline(&m.catalog.Stores[code])
	}
	outcome := m.findFalls(t, firstJudgedDay)
	if falls := outcome.Falls; len(falls) != 1 || falls[0].Labels[model.DimensionStore] != "S0041" ||
		outcome.SoundStoreCount != 212 {
		t.Errorf("the outcome is %+v, expected 212 sound stores and only the fall of S0041", outcome)
	}
}

func TestShortHistoryIsNotTested(t *testing.T) {
	day := modelFirstDay + minBaselineWeeks*cell.DaysPerWeek + minHistoryDays
	m := startModel(modelOptions{seed: 3, storeCount: 24, categoryCount: 5}, day+1)
	if before, after := m.findFalls(t, day-1), m.findFalls(t, day); before.TestedCount != 0 || after.TestedCount != 24 {
		t.Errorf("%d and %d series were tested, expected 0 and 24", before.TestedCount, after.TestedCount)
	}
}

// BenchmarkAccuracy takes about a minute for each case. Run it with -benchtime 1x.
func BenchmarkAccuracy(b *testing.B) {
	const dayCount = 28
	for _, isStressed := range []bool{false, true} {
		for seed := uint64(11); seed <= 13; seed++ {
			b.Run(fmt.Sprintf("stressed=%t/seed=%d", isStressed, seed), func(b *testing.B) {
				a := measureAccuracy(b, modelOptions{seed, 2400, 15, 500, isStressed}, dayCount)
				b.ReportMetric(float64(a.falseCount)/dayCount, "false/day")
				b.ReportMetric(float64(a.maxDailyFalseCount), "max-false/day")
				b.ReportMetric(a.getCaughtPercent(0), "%stores")
				b.ReportMetric(a.getCaughtPercent(1), "%region-categories")
				b.ReportMetric(float64(a.testedCount), "series")
			})
		}
	}
}
