package sums

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// addTable encodes the table that has the rows of stores, and leaves its sets' rows in b.sets.
func (b *builder) addTable(stores []sparseRow, storeRows section) table {
	t := table{RowsPage: b.countPages(storeRows), RowsSection: storeRows, IsStored: true}
	b.sets.reset(b.countSets(), len(b.denseRow))
	for store := range stores {
		stores[store].addTo(b.sets.getRow(findSet(b.schema.Classes, store)))
		b.addSparseRow(storeRows, &stores[store])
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

func (b *builder) addSparseRow(output section, r *sparseRow) {
	end := 0
	for page := range Column(countPages(len(b.denseRow))) {
		start, lanes := end, uint64(0)
		for ; end < len(r.columns) && r.columns[end] < (page+1)*pageLanes; end++ {
			lanes |= 1 << (r.columns[end] & (pageLanes - 1))
		}
		b.encoders[output].addLanes(lanes, r.values[start:end])
	}
}

// pendingPage holds the arguments of pageEncoder.addLanes.
type pendingPage struct {
	values [pageLanes]block.Values
	lanes  uint64
}

func (p *pendingPage) appendLane(lane int, values *block.Values) {
	p.values[bits.OnesCount64(p.lanes)%pageLanes] = *values
	p.lanes |= 1 << (lane & (pageLanes - 1))
}

func (p *pendingPage) flushTo(encoder *pageEncoder) {
	encoder.addLanes(p.lanes, p.values[:bits.OnesCount64(p.lanes)])
	p.lanes = 0
}

// addTransposed encodes each column of rows, with a lane for each row.
func (b *builder) addTransposed(rows []sparseRow) {
	const batchColumnCount = 16
	positions, wordCount := make([]int, len(rows)), countPages(len(rows))
	b.pending = slices.Grow(b.pending[:0], batchColumnCount*wordCount)[:batchColumnCount*wordCount]
	for first := 0; first < len(b.denseRow); first += batchColumnCount {
		for lane, position := range positions {
			for r := &rows[lane]; position < len(r.columns) && int(r.columns[position]) < first+batchColumnCount; position++ {
				b.pending[(int(r.columns[position])-first)*wordCount+lane/pageLanes].appendLane(lane, &r.values[position])
			}
			positions[lane] = position
		}
		for index := range min(batchColumnCount, len(b.denseRow)-first) * wordCount {
			b.pending[index].flushTo(&b.encoders[mainSection])
		}
	}
}

func (b *builder) countPages(s section) int32 { return int32(len(b.encoders[s].ends)) }

// addPages encodes values, with a lane for each.
func (b *builder) addPages(output section, values []block.Values) {
	for page := range slices.Chunk(values, pageLanes) {
		for lane := range page {
			if !page[lane].IsEmpty() {
				b.staging.appendLane(lane, &page[lane])
			}
		}
		b.staging.flushTo(&b.encoders[output])
	}
}
