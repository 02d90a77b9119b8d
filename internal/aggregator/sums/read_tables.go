package sums

import (
	"math/bits"
	"slices"
)

// signedTable is a table of a base, with the sign to add it with.
type signedTable struct {
	table
	sign   int64
	period *period
	base   *base
}

// storeRows is a read of the same single stores from several tables, into the same lane. A long range is one such read,
// so that the pages by column of all of its periods are summed before their lanes are scattered.
type storeRows struct {
	tables []signedTable
	stores cover
	lane   int
}

// queueStoreRows adds the single stores of c in each of tables. It defers that, so that it can join later calls.
func (r *Reader) queueStoreRows(tables []signedTable, c *cover, lane int) {
	if len(tables) == 0 || !tables[0].IsStored || !c.hasSingleStores() {
		return
	}
	q := &r.storeRows
	if len(q.tables) > 0 &&
		(q.lane != lane || !q.stores.hasSameSingleStores(c) || !q.tables[0].base.hasSameShape(r.base)) {
		r.flushStoreRows()
	}
	if len(q.tables) == 0 {
		q.lane = lane
		copy(q.stores.added, c.added)
		copy(q.stores.subtracted, c.subtracted)
	}
	q.tables = append(q.tables, tables...)
}

func (b *base) hasSameShape(other *base) bool {
	return b.Columns.Fingerprint == other.Columns.Fingerprint && b.StoreCount == other.StoreCount
}

// uncachedPageFactor is about the cost of a page from the disk, in pages from memory, if several share a block.
const uncachedPageFactor = 50

const (
	cacheLineSums = 8
	// stridedPageFactor is about the cost of a page whose lanes each go to another cache line, in pages by row.
	stridedPageFactor = 2
)

func (t signedTable) hasUncachedRows() bool {
	return t.RowsSection == rowsSection && t.base.hasUncachedRows.Load()
}

// flushStoreRows reads r.storeRows by row or by column, whichever costs less.
func (r *Reader) flushStoreRows() {
	q := &r.storeRows
	if len(q.tables) == 0 {
		return
	}
	current, plan := r.period, r.getPlan(q.tables[0].base.Columns)
	rowCost, columnCost := 0, 0
	for word, added := range q.stores.added {
		storeCount := bits.OnesCount64(added | q.stores.subtracted[word])
		rowCost, columnCost = rowCost+storeCount*len(plan.pages), columnCost+min(storeCount, 1)*len(plan.terms)
	}
	if r.axis == ByStore && r.columns.Width >= cacheLineSums {
		columnCost *= stridedPageFactor
	}
	if slices.ContainsFunc(q.tables, signedTable.hasUncachedRows) {
		rowCost *= uncachedPageFactor
	}
	if rowCost > columnCost {
		r.queueStoresByColumn(q, plan)
	} else {
		r.queueStoresByRow(q, plan)
	}
	clear(q.tables)
	r.period, q.tables = current, q.tables[:0]
}

func (r *Reader) queueStoresByRow(q *storeRows, plan *readPlan) {
	for _, t := range q.tables {
		r.period = t.period
		for side, stores := range [...]Bitmap{q.stores.added, q.stores.subtracted} {
			for store := range stores.IterateStores {
				pages, firstPage := t.base.locateStoreRow(t.table, store)
				r.queueRow(pages, firstPage, plan, r.getFirstIndex(q.lane, store), t.sign*int64(1-2*side))
			}
		}
	}
}

// newStoreTargets returns the targets of the page by column that has one word of a Bitmap.
func (r *Reader) newStoreTargets(word, lane int, added, subtracted uint64) laneTargets {
	return laneTargets{added, subtracted, r.getFirstIndex(lane, pageLanes*word), r.getFirstIndex(0, 1), ascendingPositions}
}

// queueStoresByColumn reads the pages by column, each of which has one word of a Bitmap.
func (r *Reader) queueStoresByColumn(q *storeRows, plan *readPlan) {
	wordCount := min(len(q.stores.added), countPages(q.tables[0].base.StoreCount))
	for position := range plan.terms {
		term := &plan.terms[position]
		for word := range wordCount {
			lanes := r.newStoreTargets(word, q.lane, q.stores.added[word], q.stores.subtracted[word])
			for index := 0; index < len(q.tables) && lanes.added|lanes.subtracted != 0; index++ {
				t := &q.tables[index]
				r.period = t.period
				request := r.queuePage(t.base.getMainPages(), t.base.getColumnPage(t.table, term.stored)+word, t.sign)
				request.term, request.lanes, request.isContinued = term, lanes, index+1 < len(q.tables)
			}
		}
	}
}
