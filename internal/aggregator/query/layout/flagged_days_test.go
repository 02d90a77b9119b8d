package layout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/arena"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire/querypb"
)

func newLayoutWithRegions(t *testing.T, storeCount int) *Layout {
	file := &chainfile.File{
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "127.0.0.1:100", HTTPAddress: "127.0.0.1:200"}},
		Regions:     []chain.Named{{ID: "r0"}, {ID: "r1"}, {ID: "r2"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	for index := range storeCount {
		store := chainfile.FileStore{ID: fmt.Sprint("S", index), Region: fmt.Sprint("r", index%3), TimeZone: "UTC"}
		file.Stores = append(file.Stores, store)
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	return New(catalog)
}

func TestFlaggedDaysHaveExactlyTheStoreDaysOfTheirSpans(t *testing.T) {
	const storeCount, dayCount = 150, 200
	l, random := newLayoutWithRegions(t, storeCount), rand.New(rand.NewPCG(1, 1))
	drawDay := func(limit cell.Day) cell.Day { return cell.Day(random.IntN(int(limit))) }
	var flagged FlaggedDays
	var words arena.Arena[uint64]
	for round := range 600 {
		offset := drawDay(dayCount / 2)
		spec := &querypb.Spec{FirstDay: int32(offset + drawDay(20))}
		spec.LastDay = spec.FirstDay + int32(drawDay(dayCount/2))
		spec.Dimensions = [...]uint32{0, 1 << DimensionRegion, 1 << DimensionStore}[round%3]
		spec.Regions = [...][]uint32{nil, {0, 2}}[round%2]
		scope := l.NewScope(spec, []cell.Day{offset})
		words.Reset()
		flagged.Reset(scope.Selection.Mask, scope.Ranges, &words)
		rangesByStore := map[uint32][]cell.DayRange{}
		for range random.IntN(12) { // Some are inverted, and some extend past the calendar.
			code, first := random.Uint32N(storeCount), drawDay(dayCount)-2
			days := cell.DayRange{First: first, Last: [...]cell.Day{first - 1, first, first + 70, math.MaxInt32}[drawDay(4)]}
			flagged.AddSpan(days, storeset.Sparse{}.Append(code))
			rangesByStore[code] = append(rangesByStore[code], days)
		}
		days := DaySet{scope.Ranges[random.IntN(2)], [...]cell.Day{1, cell.DaysPerWeek}[drawDay(2)]}
		days.First += drawDay(cell.Day(days.CountDays()))
		days.Last = days.First + drawDay(cell.Day(days.CountDays()))
		var expectedStores, expectedGroups, actualStores model.StoreSet
		for code := range scope.Selection.StoreSet.IterateCodes() {
			store, ranges := &l.StoreLayouts[code], rangesByStore[code]
			if slices.ContainsFunc(ranges, func(r cell.DayRange) bool { return slices.ContainsFunc(scope.Ranges, r.Overlaps) }) {
				expectedStores.Add(code)
			}
			for day := days.First; day <= days.Last; day += days.Step {
				if slices.ContainsFunc(ranges, func(r cell.DayRange) bool { return r.Contains(day) }) {
					expectedGroups.Add(scope.Selection.FindShard(store.Shard).FindMember(store.IndexInShard).Group)
				}
			}
		}
		flagged.AddStoresTo(&actualStores)
		if !slices.Equal(actualStores, expectedStores) || flagged.HasDay(days) != (len(expectedGroups) > 0) {
			t.Fatalf("%v of %v in %v: got the stores %x, expected %x", days, rangesByStore, spec, actualStores, expectedStores)
		}
		groups := flagged.FindGroups(scope.Selection, days)
		for group := range uint32(len(scope.Selection.GroupStores)) {
			if groups.Contains(group) != expectedGroups.Contains(group) {
				t.Fatalf("%v of %v in %v: the flag of group %d is wrong", days, rangesByStore, spec, group)
			}
		}
	}
}
