package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// addTable encodes the table that has the rows of stores, and leaves its sets' rows in b.sets.
func (b *builder) addTable(stores []sparseRow, storeRows section) table {
	t := table{RowsPage: b.countPages(storeRows), RowsSection: storeRows, IsStored: true}
	b.sets.reset(b.countSets(), len(b.denseRow))
	for store := range stores {
		stores[store].addTo(b.sets.getRow(findSet(b.schema.Classes, store)))
		stores[store].addTo(b.denseRow)
		b.addPages(storeRows, b.denseRow)
		clear(b.denseRow)
	}
	for set := 1; set < b.countSets(); set++ {
		b.sets.getRow(0).add(b.sets.getRow(set))
	}
	t.FirstPage = b.countPages(mainSection)
	for set := range b.countSets() {
		b.addPages(mainSection, b.sets.getRow(set))
	}
	b.addTransposed(stores)
	return t
}

// addTransposed encodes each column of rows, with a lane for each row.
func (b *builder) addTransposed(rows []sparseRow) {
	const batchColumnCount = 16
	remaining := slices.Clone(rows)
	for first := 0; first < len(b.denseRow); first += batchColumnCount {
		b.transposed.reset(min(batchColumnCount, len(b.denseRow)-first), len(rows))
		for lane := range remaining {
			for r := &remaining[lane]; len(r.columns) > 0 && int(r.columns[0]) < first+batchColumnCount; {
				b.transposed.getRow(int(r.columns[0]) - first)[lane] = r.values[0]
				r.columns, r.values = r.columns[1:], r.values[1:]
			}
		}
		for column := range slices.Chunk(b.transposed.values, max(len(rows), 1)) {
			b.addPages(mainSection, column)
		}
	}
}

func (b *builder) countPages(s section) int32 { return int32(len(b.encoders[s].ends)) }

// addPages encodes values, with a lane for each.
func (b *builder) addPages(output section, values []block.Values) {
	laneCount := len(values)
	staging := (*[block.MeasureCount * pageLanes]int64)(b.staging.buffer)
	for first := 0; first < laneCount; first += pageLanes {
		if laneCount-first < pageLanes {
			clear(staging[:])
		}
		for lane := range min(pageLanes, laneCount-first) {
			v, s := &values[first+lane], staging[lane&(pageLanes-1):]
			s[7*pageLanes], s[6*pageLanes], s[5*pageLanes], s[4*pageLanes] = v[7], v[6], v[5], v[4]
			s[3*pageLanes], s[2*pageLanes], s[pageLanes], s[0] = v[3], v[2], v[1], v[0]
		}
		b.encoders[output].addPage(&b.staging, 0)
	}
}
