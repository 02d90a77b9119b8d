package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/chain"
)

func newTestColumns(categoryCount int) *Columns {
	category := chain.Product{Named: chain.Named{ID: "category"}}
	return NewColumns(&chain.Catalog{
		Departments: make([]chain.Department, 1),
		Products:    append([]chain.Product{{}}, slices.Repeat([]chain.Product{category}, categoryCount)...),
	})
}

// getTestValue is zero for most columns.
func getTestValue(term, lane int, column Column, measure int) int64 {
	random := rand.NewPCG(uint64(term<<16|lane<<8|measure), uint64(column))
	return int64(random.Uint64()) >> (2 + column%60) * int64(max(0, 1-int(column)%(7+term)))
}

func packTestLanes(p *Packer, columns *Columns, term, laneCount int) Packed {
	return p.PackLanes(columns.listAll(), ByDay, laneCount, func(output *Vector, part *ColumnList) {
		for _, column := range part.GetColumns() {
			for index := range laneCount * block.MeasureCount {
				lane, measure := index/block.MeasureCount, index%block.MeasureCount
				output.Sums[measure][lane*part.Width+part.GetIndex(column)] = getTestValue(term, lane, column, measure)
			}
		}
	})
}

func TestSumOfPackedLanesOfManyColumns(t *testing.T) {
	const laneCount = 11
	columns, packer := newTestColumns(3*maxPackColumns/2), Packer{}
	list, terms := columns.listAll(), []Packed{{}}
	for term := range 2 {
		packed := packTestLanes(&packer, columns, term, laneCount)
		parsed, err := ParsePacked(packed.GetBytes(), list, false)
		if err != nil {
			t.Fatal(err)
		}
		terms = append(terms, parsed)
	}
	if length := cap(packer.vector.buffer); length > block.MeasureCount*laneCount*maxPackColumns*9/8 {
		t.Errorf("the packer's vector has %d values for %d columns", length, columns.GetCount())
	}
	var output Vector
	output.Reset(block.AllMeasures, laneCount*list.Width)
	sum, r := packer.PackSum(terms), NewReader(t.Context().Err)
	defer r.Close()
	r.StartPacked(&output, list, columns)
	r.AddPackedLanes(&sum, ByDay, 1<<laneCount-1, 0, list.Width, -1)
	r.FinishPacked()
	for _, column := range list.GetColumns() {
		for index := range laneCount * block.MeasureCount {
			lane, measure := index/block.MeasureCount, index%block.MeasureCount
			expected := -getTestValue(0, lane, column, measure) - getTestValue(1, lane, column, measure)
			if actual := output.Sums[measure][lane*list.Width+int(column)]; actual != expected {
				t.Fatalf("lane %d of column %d has %d in measure %d, expected %d", lane, column, actual, measure, expected)
			}
		}
	}
}

// Whatever ParsePacked accepts can be read without leaving its bytes.
func FuzzParsePacked(f *testing.F) {
	columns := newTestColumns(2)
	packed := packTestLanes(&Packer{}, columns, 0, 9)
	f.Add(packed.GetBytes())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if parsed, err := ParsePacked(slices.Clip(data), columns.listAll(), false); err == nil {
			new(Packer).PackSum([]Packed{parsed, packed})
		}
	})
}
