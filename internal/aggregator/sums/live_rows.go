package sums

import "github.com/storesum/storesum/internal/aggregator/block"

// maxPendingChanges is the number of changes after which a liveRow is encoded again.
const maxPendingChanges = 12

// liveRow is the sum of an encoded row, whose pages may have no data, and of pending. It is empty if columns is nil. It
// is immutable, but a successor may append to the array behind pending.
type liveRow struct {
	pages   pageArray
	pending []RowChange
	columns *Columns
}

// addToSet adds change to one row of an element of liveDay.sets, which it replaces with a copy. It returns the growth
// of the heap.
func (e *overlayEditor) addToSet(rows *[]liveRow, set int, change RowChange) (addedBytes int) {
	oldRows := *rows
	*rows = growCopy(oldRows, max(len(oldRows), set+1))
	r := &(*rows)[set]
	addedBytes = countArrayBytes(*rows) - countArrayBytes(oldRows) - r.countBytes()
	if r.columns != nil && r.columns != e.schema.Columns || len(r.pending) == maxPendingChanges {
		*r = e.encodeRow(r)
	}
	r.columns, r.pending = e.schema.Columns, append(r.pending, change)
	return addedBytes + r.countBytes()
}

func (r *liveRow) countBytes() int {
	byteCount := countArrayBytes(r.pages.data) + countArrayBytes(r.pending)
	for _, change := range r.pending {
		byteCount += countArrayBytes(change)
	}
	return byteCount
}

// encodeRow returns old in the current columns, without pending changes.
func (e *overlayEditor) encodeRow(old *liveRow) liveRow {
	list := e.schema.Columns.listAll()
	plan := list.getPlan(old.columns)
	e.vector.Reset(block.AllMeasures, list.Width)
	prefetchElements(old.pages.data)
	old.addPending(&e.vector, plan, 0, 1)
	for index := 0; index < len(plan.pages) && old.pages.data != nil; index++ {
		read := &plan.pages[index]
		page(old.pages.findPage(read.page)[checksumSize:]).addColumns(&e.vector, 0, read, 1)
	}
	e.encoder.isDense = true
	e.encoder.addPages(&e.vector, list.Width)
	return liveRow{e.encoder.takeTrustedArray(), make([]RowChange, 0, maxPendingChanges), e.schema.Columns}
}

// addPending merges each of r.pending, whose columns ascend, with the terms of plan.
func (r *liveRow) addPending(output *Vector, plan *readPlan, firstIndex int, sign int64) {
	for _, change := range r.pending {
		prefetchElements(change)
	}
	for _, change := range r.pending {
		terms := plan.terms
		for index := 0; index < len(change) && len(terms) > 0; index++ {
			column := change[index].getColumn()
			for len(terms) > 0 && terms[0].stored < column {
				terms = terms[1:]
			}
			for position := 0; position < len(terms) && terms[position].stored == column; position++ {
				term := &terms[position]
				change[index].addToVector(output, firstIndex+int(term.index), term.measures, sign*int64(term.sign))
			}
		}
	}
}

// addLiveSets adds the sets of a cover. The whole shard is the sum of all of rows.
func (r *Reader) addLiveSets(rows []liveRow, sets uint8, lane int, sign int64) {
	for set := range rows {
		row := &rows[set]
		if (sets|sets>>set)&1 == 0 || row.columns == nil {
			continue
		}
		if row.pages.data != nil {
			r.queueRow(&row.pages, 0, r.getPlan(row.columns), lane*r.columns.Width, sign)
		}
		row.addPending(r.output, r.getPlan(row.columns), lane*r.columns.Width, sign)
	}
}
