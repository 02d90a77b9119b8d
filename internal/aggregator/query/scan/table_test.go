package scan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// valueKey locates one value of a table, whatever the order of its records.
type valueKey struct {
	time                      timeKey
	storeGroup, column, group int
}

func listValues(t *Table) map[valueKey]int64 {
	values := map[valueKey]int64{}
	for column := range t.plan.columnCount {
		sums, width := t.getColumn(column)
		for index, sum := range sums[t.getFirstRecord()*width:] {
			if key := t.records[t.getFirstRecord()+index/width]; sum != 0 {
				values[valueKey{t.keys[key.bucket], int(key.storeGroup), column, index % width}] = sum
			}
		}
	}
	return values
}

// Tables of different plans take turns with the pooled memory.
func TestTableKeepsItsSumsThroughGrowthEncodingAndMerging(t *testing.T) {
	var stores []chainfile.FileStore
	for index := range 20 {
		stores = append(stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "r0", TimeZone: "UTC"})
	}
	planner, random := NewPlanner(layout.New(compileCatalog(t, stores...))), rand.New(rand.NewPCG(1, 1))
	for range 60 {
		query := &model.Query{
			From: "2027-01-08", To: "2027-03-01", GroupBy: []string{"store", "day", "category"}[:1+random.IntN(3)],
			CompareDays: 7 * random.IntN(2), RefundBasis: "sale_date", OrderBy: "units", Limit: random.IntN(2),
		}
		p, _ := planQuery(t, planner, query)
		memory, expected := NewMemoryReservation(admitRequest(t, budget.New(4, nil))), map[valueKey]int64{}
		merged := NewTable(p, memory)
		for range 3 {
			part := NewTable(p, memory)
			for range [...]int{0, 5, 900}[random.IntN(3)] {
				key := valueKey{storeGroup: random.IntN(len(stores)), column: random.IntN(p.columnCount)}
				key.time = p.buildTimeKey(p.First+cell.Day(random.IntN(50)), nil, cell.NoSlot)
				record := part.findRecord(recordKey{part.findBucket(key.time), uint32(key.storeGroup)})
				values, width := part.getColumn(key.column)
				key.group = random.IntN(width)
				added := 1 + random.Int64N(1<<40)
				values[record*width+key.group] += added
				expected[key] += added
			}
			encoded, _ := EncodeTable(part)
			part.Release()
			if _, err := DecodeTable(encoded[:random.IntN(len(encoded))], p, memory); err == nil {
				t.Fatalf("a truncated table of %+v was accepted", query)
			}
			decoded, err := DecodeTable(encoded, p, memory)
			if err != nil {
				t.Fatal(err)
			}
			merged.Merge(decoded)
		}
		if !maps.Equal(listValues(merged), expected) {
			t.Fatalf("the merged table of %+v differs from the sums that were added", query)
		}
		merged.Release()
	}
}
