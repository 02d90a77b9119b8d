package workload_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload/workloadtest"
	"github.com/storesum/storesum/internal/wire"
)

// The reference join checks each delta's digest, so this ties the history, the releases and the returns together.
func TestDeltasJoinOntoHistory(t *testing.T) {
	for _, cells := range []string{workload.DenseCells, workload.FoldedCells} {
		model := workloadtest.NewModel(t, cells)
		for _, store := range []chain.StoreCode{0, chain.StoreCode(model.Stores - 1)} {
			var history []cell.Cell
			for day := model.GetFirstDay(); day <= workload.StormDay; day++ {
				history = model.AppendHistory(history, store, day)
			}
			summary := model.BuildSummary(store, model.GetVersion(), model.ComputeHistoryDigest(store))
			deltas := []*wire.Delta{{Store: store, Summary: summary, Blocks: crdt.EncodeBlocks(history, summary.Version)}}
			for _, hourCount := range []uint64{1, 9, 1, 6, 1, 30} { // The steps cross two midnights.
				delta, _ := model.BuildDelta(store, summary, summary.Version+hourCount)
				deltas, summary = append(deltas, delta), delta.Summary
			}
			var state crdt.State
			for index, delta := range deltas {
				delta.Summary.Epoch = 1
				var err error
				state, err = state.Join(delta)
				if err != nil {
					t.Fatalf("%s store %d delta %d: %v", cells, store, index, err)
				}
			}
			if err := model.Catalog.GetCellRules().Validate(state.ListCells()); err != nil {
				t.Errorf("%s store %d: %v", cells, store, err)
			}
		}
	}
}

func TestDenseStormSizes(t *testing.T) {
	model := workloadtest.NewModel(t, workload.DenseCells)
	round := model.GetFirstRound()
	if count := len(model.ListChanges(0, round.Offline, round.Storm)); count != 4500 {
		t.Errorf("an offline store sends %d cells, expected 4500", count)
	}
	count := len(model.ListChanges(chain.StoreCode(model.Stores-1), round.Live, round.Storm))
	if count != 500+model.ReturnsPerRelease {
		t.Errorf("a live store sends %d cells, expected 500 and %d returns", count, model.ReturnsPerRelease)
	}
	findRound := func(offlineVersion, liveVersion uint64) workload.Round {
		versions := slices.Repeat([]uint64{liveVersion}, len(model.Catalog.Stores))
		for store := range versions {
			if model.IsOffline(chain.StoreCode(store)) {
				versions[store] = offlineVersion
			}
		}
		return model.FindRound(workload.RoundKind{BacklogHours: workload.OfflineHours}, versions)
	}
	if findRound(round.Offline, round.Live) != round || findRound(round.Storm, round.Live).Offline <= round.Single ||
		findRound(round.Offline, round.Storm).Offline <= round.Single {
		t.Errorf("round %+v must last until its storm starts, and the next must follow it", round)
	}
}

func TestChainOfAnotherHistoryIsRefused(t *testing.T) {
	shape := workload.Shape{History: workload.History{
		Stores: 240, Days: 80, Cells: workload.DenseCells, BasketsPerStore: 100, CellMultiplier: 1, Seed: 1,
	}}
	catalog, err := shape.CompileCatalog(3)
	if err != nil {
		t.Fatal(err)
	}
	shape.Days = 60
	if _, err := workload.NewModel(shape, catalog); err == nil || !strings.Contains(err.Error(), "same data flags") {
		t.Errorf("got error %v, expected one about the data flags", err)
	}
}

func TestScheduleRates(t *testing.T) {
	const rate, seconds = 200, 50
	schedule := workloadtest.NewModel(t, workload.FoldedCells).NewSchedule(workload.QueryMix, workload.StormDay, rate)
	counts := map[workload.Kind]int{}
	for next := schedule.GetNext(); next.Offset.Seconds() < seconds; next = schedule.GetNext() {
		counts[next.Kind]++
	}
	for kind, count := range counts {
		expected := workload.LongQueriesPerSecond * seconds / 2
		if kind.IsDashboard() {
			expected = rate * seconds / 5
		}
		if count < expected*9/10 || count > expected*11/10 {
			t.Errorf("%s has %d queries, expected about %d", kind, count, expected)
		}
	}
	if len(counts) != 7 {
		t.Errorf("got kinds %v, expected Q1 to Q6 and the full range", counts)
	}
}

func TestExplorePagesVary(t *testing.T) {
	shape := workload.Shape{History: workload.History{
		Stores: 2400, Days: 400, Cells: workload.FoldedCells, BasketsPerStore: 10, CellMultiplier: 1, Seed: 3,
	}}
	baseCatalog, err := shape.CompileCatalog(1)
	if err != nil {
		t.Fatal(err)
	}
	shape.Mix = workload.ExploreMix
	if _, err := workload.NewModel(shape, baseCatalog); err == nil {
		t.Error("the explore mix accepted a chain without its store groups")
	}
	model, err := workload.NewStandaloneModel(shape)
	if err != nil {
		t.Fatal(err)
	}
	schedule := model.NewSchedule(workload.ExploreMix, workload.StormDay, 1)
	ranges, offsets, groupIDs := map[cell.DayRange]bool{}, map[int]bool{}, map[string]bool{}
	var listLengths []int
	var twoAttributeCount int
	for range 3000 {
		totals := &schedule.BuildDashboardQuery().Batch[0]
		days := workload.ParseRange(totals)
		if days.First < model.GetFirstDay() || days.Last > workload.StormDay {
			t.Fatalf("range %v is outside the history", days)
		}
		ranges[days], offsets[totals.CompareDays] = true, true
		for _, id := range totals.Filter.StoreGroup {
			groupIDs[id] = true
		}
		listLengths = append(listLengths, len(totals.Filter.Store))
		twoAttributeCount += len(totals.Filter.Attribute) / 2
	}
	if longest := slices.Max(listLengths); longest < 1100 || longest > 1200 || !slices.Contains(listLengths, 2) {
		t.Errorf("the longest list has %d stores, expected lists of 2 to 1200", longest)
	}
	if len(ranges) < 2400 || len(offsets) < 30 || len(groupIDs) != 50 || twoAttributeCount < 300 {
		t.Errorf("got %d ranges, %d comparison offsets, %d groups and %d filters of two attributes",
			len(ranges), len(offsets), len(groupIDs), twoAttributeCount)
	}
}

// The history consists of these templates, and the oracle expects no weekly breakdown in it.
func TestDailyTemplatesHaveNoWeeklyCells(t *testing.T) {
	for index, template := range workloadtest.NewModel(t, workload.FoldedCells).Templates {
		if slices.ContainsFunc(template.Cells, func(c cell.Cell) bool { return c.View.IsWeekly() }) {
			t.Errorf("template %d has a weekly cell", index)
		}
	}
}
