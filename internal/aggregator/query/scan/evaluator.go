package scan

import (
	"github.com/storesum/storesum/internal/arena"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// maxBlockRows amortizes the decisions that depend only on a column, and keeps a block's columns in the L2 cache.
const maxBlockRows = 256

// evaluator computes columns for a block of a table's rows, or for its total, which is a block of one row. It gathers
// each input from the table when it is first needed, and computes each side of a measure once. This file has the
// inputs, and evaluate.go the rules.
type evaluator struct {
	*Plan
	table *Table
	// total is nil in the total.
	total *evaluator
	rows  []row
	// needsBounds is false if only the values of the intervals are read.
	needsBounds bool

	// own holds, by column of the table, the sums of the cells inside each row. hidden holds, by accumulator, those of the
	// cells that may be partly inside. An element is nil until it is gathered.
	own, hidden [][]int64
	// sides is indexed by measure. knownSides has a bit for each of its valid elements.
	sides      [][sideCount]intervals
	knownSides [measures.MaxCount]uint16
	// unknownSides has, by row, a bit for each side of which hasUnknownAmounts is true, among testedSides.
	unknownSides [maxBlockRows]uint16
	testedSides  uint16
	// rowFlags has, by row, the results of Table.hasFlag for the bits in testedFlags. See findFlags.
	rowFlags    [maxBlockRows]uint16
	testedFlags uint16
	// isFolded holds, by row, productGroup.isFolded.
	isFolded [maxBlockRows]bool
	// column holds the bounds of lastColumn, unless its measure is nil. columnBuffer is its memory, if it needs any.
	lastColumn           outputColumn
	column, columnBuffer intervals
	memory               arena.Arena[int64]
}

// loadRows makes e evaluate at most maxBlockRows rows of the table of total.
func (e *evaluator) loadRows(total *evaluator, rows []row, needsBounds bool) {
	e.startBlock(total.table, rows)
	e.total, e.needsBounds = total, needsBounds
	for index := range rows {
		e.isFolded[index] = e.productGroups[rows[index].groups[axisProduct]].isFolded
	}
}

// loadTotal makes e evaluate the total of t. rows has its one row, and own the sum of each column's product groups.
func (e *evaluator) loadTotal(t *Table, rows []row, own []int64) {
	e.startBlock(t, rows)
	e.total, e.needsBounds, e.isFolded[0] = nil, true, false
	for column := range e.own {
		e.own[column] = own[column:][:1]
	}
}

func (e *evaluator) startBlock(t *Table, rows []row) {
	e.Plan, e.table, e.rows, e.lastColumn = t.plan, t, rows, outputColumn{}
	e.own = append(e.own[:0], make([][]int64, e.columnCount)...)
	e.hidden = append(e.hidden[:0], make([][]int64, e.accumulatorCount)...)
	if len(e.sides) < len(e.measures.list) {
		e.sides = make([][sideCount]intervals, len(e.measures.list))
	}
	clear(e.knownSides[:])
	e.testedSides, e.testedFlags = 0, 0
	clear(e.rowFlags[:len(rows)])
	clear(e.unknownSides[:len(rows)])
	e.memory.Reset()
	e.columnBuffer = e.allocateIntervals()
}

// detach drops the references to the table.
func (e *evaluator) detach() {
	e.Plan, e.table, e.total, e.rows, e.lastColumn = nil, nil, nil, nil, outputColumn{}
}

func (e *evaluator) isTotal() bool { return e.total == nil }

func (e *evaluator) getTotal() *evaluator {
	if e.isTotal() {
		return e
	}
	return e.total
}

func (e *evaluator) allocateIntervals() intervals {
	count := len(e.rows)
	buffer := e.memory.Allocate(3 * count)
	return intervals{buffer[:count], buffer[count:][:count], buffer[2*count:]}
}

// hasBaskets reports whether the baskets of a row are defined: those of all products, or of one category.
func (e *evaluator) hasBaskets(index int) bool {
	if e.isTotal() {
		return !e.hasProductFilter || e.isSingleCategory
	}
	return !e.isFolded[index]
}

// isCategory reports whether the sums of a row are those of one category.
func (e *evaluator) isCategory(index int) bool {
	if e.isTotal() {
		return e.isSingleCategory
	}
	return e.hasCategoryRows && !e.isFolded[index]
}

// getOwn returns each row's sum of an accumulated measure on a side, over the cells inside it.
func (e *evaluator) getOwn(id measures.ID, s sideIndex) []int64 {
	return e.getOwnAccumulator(e.sideOffsets[s] + e.positions[id])
}

func (e *evaluator) getOwnAccumulator(accumulator int) []int64 {
	if e.own[accumulator] == nil {
		e.own[accumulator] = e.memory.Allocate(len(e.rows))
		e.table.gatherAccumulator(e.own[accumulator], accumulator, e.rows)
	}
	return e.own[accumulator]
}

// gatherAccumulator sets values to an accumulator of each of rows.
func (t *Table) gatherAccumulator(values []int64, accumulator int, rows []row) {
	column, width := t.getAccumulator(accumulator), t.plan.groupCount
	for index := range values[:len(rows)] {
		values[index] = column[int(rows[index].record)*width+int(rows[index].groups[axisProduct])]
	}
}

// getPairCounts returns each row's measure of sums.CountedPairs, for an index into pairOffsets.
func (e *evaluator) getPairCounts(offsetIndex int, count cell.Measure) []int64 {
	counts := &e.own[e.accumulatorCount+offsetIndex*e.pairCountWidth+count]
	if *counts == nil {
		values, column := e.memory.Allocate(len(e.rows)), e.table.getPairCounts(offsetIndex, count)
		for index := range values {
			values[index] = column[e.rows[index].record]
		}
		*counts = values
	}
	return *counts
}

// getHidden is getOwn for the cells that may be partly inside each row.
func (e *evaluator) getHidden(id measures.ID, s sideIndex) []int64 {
	return e.getHiddenAt(s, e.positions[id])
}

func (e *evaluator) getHiddenAt(s sideIndex, position int) []int64 {
	accumulator := e.sideOffsets[s] + position
	if e.hidden[accumulator] == nil {
		e.hidden[accumulator] = e.gatherHidden(accumulator)
		if e.excludedPosition >= 0 && (!e.isTotal() || e.isSingleCategory) {
			e.subtractExcludedSales(e.hidden[accumulator], s, position)
		}
	}
	return e.hidden[accumulator]
}

func (e *evaluator) gatherHidden(accumulator int) []int64 {
	values := e.memory.AllocateZeros(len(e.rows))
	if e.isTotal() {
		values[0] = e.table.getUnallocated()[accumulator] + e.table.getUndated()[accumulator]
		return values
	}
	if !e.Spec.HasBounds {
		return values
	}
	column := e.table.getAccumulator(accumulator)[e.getHiddenGroup(0):]
	for index := range values {
		if r := &e.rows[index]; !e.isFolded[index] {
			groups := column[int(r.record)*e.groupCount:]
			sum := groups[0]
			for _, hiddenGroup := range e.productGroups[r.groups[axisProduct]].hiddenGroups {
				sum += groups[hiddenGroup]
			}
			values[index] = sum
		}
	}
	return values
}

// subtractExcludedSales removes from hidden, which is at a position of a side, the sales that cannot belong to each
// row's category. Only their cents are known, so the units go only with the last cent. Folded refunds may belong to any
// category.
func (e *evaluator) subtractExcludedSales(hidden []int64, s sideIndex, position int) {
	switch position {
	case e.positions[measures.Sales], e.positions[measures.FoldedSales]:
		for index, excluded := range e.getOwnAccumulator(e.sideOffsets[s] + e.excludedPosition) {
			hidden[index] -= excluded
		}
	case e.positions[measures.Units]:
		hiddenSales := e.getHidden(measures.Sales, s)
		for index, excluded := range e.getOwnAccumulator(e.sideOffsets[s] + e.excludedPosition) {
			if excluded != 0 && hiddenSales[index] == 0 {
				hidden[index] = 0
			}
		}
	}
}
