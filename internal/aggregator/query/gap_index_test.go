package query

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

// Statuses, peers' gap lists and the gap index are all updated incrementally. None may retain or lose an entry.
func TestCoverageFollowsChangingSummaries(t *testing.T) {
	const storeCount, nodeCount = 20, 5
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	for code := range storeCount {
		store := chainfile.FileStore{ID: fmt.Sprintf("S%02d", code), Region: "north", TimeZone: "UTC"}
		file.Stores = append(file.Stores, store)
	}
	catalog := compileFile(t, file, nil)
	placeShards(catalog, nodeCount, 3, func(code int) int { return code % 3 })
	f := coverageFixture{newTestCluster(t, t.TempDir(), catalog, nodeCount), t}
	f.now = parseJanuaryTime(t, "07 14:20")
	random, summaries := rand.New(rand.NewPCG(1, 2)), make([]*wire.Summary, storeCount)
	publishSummary := func(code int) {
		summaries[code] = f.buildRandomSummary(random)
		f.publish(chain.StoreCode(code), summaries[code], nil)
	}
	for code := range storeCount {
		publishSummary(code)
	}
	for range 200 {
		publishSummary(random.IntN(storeCount))
		first := 2 + random.IntN(5)
		last := first + random.IntN(7-first)
		query, isFiltered := buildJanuaryQuery(first, last), random.IntN(2) == 0
		var expected model.Coverage
		for code, store := range catalog.Stores {
			if isFiltered && code > 0 && random.IntN(4) > 0 {
				continue
			}
			if isFiltered {
				query.Filter.Store = append(query.Filter.Store, store.ID)
			}
			addExpectedCoverage(&expected, &store, summaries[code], f.getDay(first), f.getDay(last))
		}
		actual := f.execute(random.IntN(nodeCount), query).Coverage
		assertEqual(t, fmt.Sprint(actual.Gaps, actual.Withholding, actual.PostedLate, actual.PendingReturnStoreCount),
			fmt.Sprint(expected.Gaps, expected.Withholding, expected.PostedLate, expected.PendingReturnStoreCount))
	}
}

// buildRandomSummary returns a summary whose gaps, withheld ranges and late postings are single days.
func (f coverageFixture) buildRandomSummary(random *rand.Rand) *wire.Summary {
	summary := f.buildSummary("07 14:00")
	summary.HasPendingReturns = random.IntN(2) == 0
	for day := f.getDay(2); day <= f.getDay(6); day++ {
		switch random.IntN(8) {
		case 0:
			summary.Gaps = append(summary.Gaps, &wire.Gap{First: day, Last: day, Reason: wire.Gap_NO_TRANSACTIONS})
		case 1:
			summary.Withholding = append(summary.Withholding, &wire.DayRange{First: day, Last: day})
		case 2:
			summary.PostedLate = &wire.PostedLate{FirstDay: day, Days: []byte{1}, CrossedDayEnds: []byte{0}}
		}
	}
	return summary
}

func addExpectedCoverage(expected *model.Coverage, store *chain.Store, summary *wire.Summary, first, last int32) {
	isInRange := func(day int32) bool { return first <= day && day <= last }
	for _, gap := range summary.Gaps {
		if date := cell.Day(gap.First).String(); isInRange(gap.First) {
			expected.Gaps = append(expected.Gaps, model.Gap{Store: store.ID, From: date, To: date, Reason: "no_transactions"})
		}
	}
	for _, days := range summary.Withholding {
		if isInRange(days.First) {
			expected.Withholding.Add(store.Code)
		}
	}
	if isInRange(summary.PostedLate.GetFirstDay()) {
		expected.PostedLate.Add(store.Code)
	}
	if summary.HasPendingReturns {
		expected.PendingReturnStoreCount++
	}
}
