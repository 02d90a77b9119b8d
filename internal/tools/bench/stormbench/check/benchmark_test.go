package check

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// BenchmarkOracle measures the sums and the coverage of one page of the reference chain, after a storm.
func BenchmarkOracle(b *testing.B) {
	const heatMapStoreCount = 20
	model, err := workload.NewStandaloneModel(workload.Shape{
		History: workload.History{
			Stores: 2400, Days: 400, Cells: workload.FoldedCells, BasketsPerStore: 16700, CellMultiplier: 1, Seed: 1,
		},
		OfflineStores: 600, ReturnsPerRelease: 20, Mix: workload.ExploreMix,
	})
	if err != nil {
		b.Fatal(err)
	}
	oracle := NewOracle(model)
	versions := slices.Repeat([]uint64{model.GetFirstRound().Storm}, model.Stores)
	for _, mix := range []string{workload.PageMix, workload.ExploreMix} {
		b.Run(mix, func(b *testing.B) {
			schedule := model.NewSchedule(mix, workload.StormDay, 1)
			for b.Loop() {
				coverage := oracle.newExpectedCoverage(oracle.boundChainTime(versions, versions[0], time.Time{}, nil))
				for _, query := range schedule.BuildDashboardQuery().Batch {
					stores, _ := oracle.listSelectedStores(&query, versions) // Every store has a version.
					if query.StoresOf != nil {
						stores = stores[:min(len(stores), heatMapStoreCount)]
					}
					e := oracle.newEvaluation(&query, stores)
					for _, name := range query.Columns {
						if column := getColumnPattern().FindStringSubmatch(name); column != nil {
							e.predictValue(column, totalKey)
						}
					}
					coverage.addQuery(&query, stores)
				}
			}
		})
	}
}
