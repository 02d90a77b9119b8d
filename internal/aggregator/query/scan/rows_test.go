package scan

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/measures"
)

// The table has several blocks of rows, nearly all of them tied, and its stores are not in the order of their ids.
func TestPruningKeepsTheFirstRowsOfATie(t *testing.T) {
	const storeCount = 3*maxBlockRows + 5
	var stores []chainfile.FileStore
	for index := range storeCount {
		id, region := fmt.Sprintf("S%03d", index*37%storeCount), fmt.Sprint("r", index%2)
		stores = append(stores, chainfile.FileStore{ID: id, Region: region, TimeZone: "UTC"})
	}
	l := layout.New(compileCatalog(t, stores...))
	for expectedCount, groupBy := range map[int][]string{5: {"store"}, storeCount: {"region", "store"}} {
		p, output := planQuery(t, NewPlanner(l), &model.Query{
			From: "2027-01-01", To: "2027-01-01", GroupBy: groupBy, Measures: []string{"net_cents"},
			OrderBy: "-net_cents", Limit: 4, Offset: 1,
		})
		table := NewTable(p, NewMemoryReservation(admitRequest(t, budget.New(4, nil))))
		bucket := table.findBucket(timeKey{})
		for group := range uint32(storeCount) {
			record := table.findRecord(recordKey{bucket, group})
			table.getAccumulator(p.positions[measures.Sales])[record] = int64(10 + group/(storeCount-2))
		}
		expected, _ := BuildResult(table, output, NewWorkspace())
		if err := table.PruneRecords(); err != nil {
			t.Fatal(err)
		}
		result, _ := BuildResult(table, output, NewWorkspace())
		if !reflect.DeepEqual(result, expected) || result.GetTotal("net_cents") != 10*storeCount+2 {
			t.Errorf("group_by %q: got %+v after pruning, expected %+v", groupBy, result.Dimensions, expected.Dimensions)
		}
		if count := len(table.records) - table.getFirstRecord(); count != expectedCount {
			t.Errorf("group_by %q: %d records remain, expected %d", groupBy, count, expectedCount)
		}
	}
}

func TestDivisionRoundsAsMathRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Int64Range(-1<<60, 1<<60).Draw(t, "a"), rapid.Int64Range(1, 1<<60).Draw(t, "b")
		for _, pair := range [][2]int64{{a, b}, {a, 2}, {a, 1}, {1<<53 - 1, 1 << 54}} {
			expected := int64(math.Round(float64(pair[0]) / float64(pair[1])))
			if quotient := divideValues(pair[0], pair[1], 1); quotient != expected {
				t.Errorf("%d / %d = %d, expected %d", pair[0], pair[1], quotient, expected)
			}
		}
	})
}
