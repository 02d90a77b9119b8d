package scan

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// ratioPrecision is the factor by which ratios are finer than their columns, so that rounding affects neither their
// changes nor the order of rows.
const ratioPrecision = 10_000

// minOwnCellPercent is the share of its store-days on which a category needs a cell of its own to have a change. Below
// it, the days on which the category happens to reach the privacy threshold outweigh any real movement.
const minOwnCellPercent = 80

// minOwnSalesRatio is the ratio of a category's sales to those that may be folded into it, from which its store-days do
// not matter. A weekly breakdown can give a category nearly all its sales, and no store-day.
const minOwnSalesRatio = 50

// isRounded reports whether the results of evaluateColumn are ratioPrecision times the column's values.
func (c outputColumn) isRounded() bool {
	return !c.measure.isAdditive && !c.statistic.isRelativeChange()
}

// evaluateColumn returns every bound of a column for each row. The next call may overwrite the result.
func (e *evaluator) evaluateColumn(c outputColumn) intervals {
	c.bound = boundNone
	if c != e.lastColumn { // The bounds of one statistic are usually adjacent.
		e.column, e.lastColumn = e.computeColumn(c), c
	}
	return e.column
}

func (e *evaluator) computeColumn(c outputColumn) intervals {
	if c.measure == comparedCount {
		return newExactIntervals(e.getPairCounts(c.comparison, sums.PairedHours))
	}
	current, previous := c.getSides()
	values, results := e.evaluateSide(c.measure, current), e.columnBuffer
	switch {
	case c.statistic == statisticShare:
		results.fill(e.getTotal().evaluateSide(c.measure, current).getRow(0))
		results.setQuotients(values, results, basisPoints)
	case current == previous:
		return values
	case c.statistic.isRelativeChange():
		results.setQuotients(values, e.evaluateSide(c.measure, previous), basisPoints)
		results.subtractConstant(basisPoints)
	default:
		results.setDifferences(values, e.evaluateSide(c.measure, previous))
	}
	if !e.hasCategoryRows || c.measure.describesFolding() || !e.needsMeasure(measures.OwnCellRate) {
		return results
	}
	for index := range results.values {
		// operand holds the side that the current one is compared with, or is a share of.
		operand, operandIndex := e, index
		if c.statistic == statisticShare {
			operand, operandIndex = e.getTotal(), 0
		}
		if operand.isCategory(operandIndex) &&
			(!e.hasEnoughOwnCells(index, current) || !operand.hasEnoughOwnCells(operandIndex, previous)) {
			results.values[index] = model.Null
		}
	}
	return results
}

// hasEnoughOwnCells reports whether folding leaves enough of a category's side to compute a change or a share from it.
func (e *evaluator) hasEnoughOwnCells(index int, s side) bool {
	if !e.isCategory(index) || !e.needsSide(s.getIndex()) {
		return true
	}
	own, hidden := e.getOwn(measures.Sales, s.getIndex())[index], e.getHidden(measures.Sales, s.getIndex())[index]
	return hidden == 0 || hidden > 0 && hidden <= own/minOwnSalesRatio ||
		100*e.getOwn(measures.OwnCells, s.getIndex())[index] >= minOwnCellPercent*e.countStoreDays(s)[index]
}

// countStoreDays returns each row's divisor of measures.OwnCellRate.
func (e *evaluator) countStoreDays(s side) []int64 {
	switch s.statistic {
	case statisticValue:
		return e.getPairCounts(len(e.offsets), sums.LaterDays)
	case statisticCurrentTotal:
		return e.getPairCounts(s.comparison, sums.LaterDays)
	case statisticPreviousTotal:
		return e.getPairCounts(s.comparison, sums.EarlierDays)
	}
	return e.getPairCounts(s.comparison, sums.PairedDays)
}

// evaluateSide returns each row's measure on one side. The result is valid for the whole block.
func (e *evaluator) evaluateSide(m *measure, s side) intervals {
	if e.knownSides[m.id]>>s.getIndex()&1 != 0 {
		return e.sides[m.id][s.getIndex()]
	}
	results := e.allocateIntervals()
	switch {
	case !e.needsSide(s.getIndex()):
		results.fill(nullInterval)
	case m.Kind == measures.KindDifference:
		subtrahends := e.evaluateSide(m.operands[1], s)
		results.setDifferences(e.evaluateSide(m.operands[0], s), subtrahends)
		for index, subtrahend := range subtrahends.values {
			if results.values[index] == model.Null && subtrahend != model.Null && subtrahend != 0 {
				results.values[index] = -subtrahend // The row has a cell, so it counts toward the total.
			}
		}
	case m.Kind == measures.KindRatio:
		results.setQuotients(e.evaluateSide(m.operands[0], s), e.evaluateSide(m.operands[1], s), m.getRatioScale())
	case m.id == measures.OwnCellRate:
		e.evaluateOwnCellRate(results, s)
	default:
		e.boundSum(results, m, s.getIndex())
		e.removeUncertainValues(results, m, s)
	}
	e.removeUnrecordedValues(results, m, s)
	e.sides[m.id][s.getIndex()] = results
	e.knownSides[m.id] |= 1 << s.getIndex()
	return results
}

func (e *evaluator) evaluateOwnCellRate(results intervals, s side) {
	results.fill(nullInterval)
	for index := range results.values {
		if e.isCategory(index) && e.needsMeasure(measures.OwnCellRate) {
			ownCount, dayCount := e.getOwn(measures.OwnCells, s.getIndex())[index], e.countStoreDays(s)[index]
			results.setRow(index, newInterval(divideValues(ownCount, dayCount, basisPoints*ratioPrecision), 0))
		}
	}
}

// boundSum sets results to an accumulated measure of one side, whether or not the rows have cells on it.
func (e *evaluator) boundSum(results intervals, m *measure, s sideIndex) {
	switch {
	case m.Grain == measures.GrainBasket && e.isTotal() && e.needsStoreBaskets:
		baskets := e.table.getStoreBaskets(s)
		results.setRow(0, newInterval(baskets[0], baskets[1]))
		return
	case e.positions[m.id] < 0:
		results.fill(nullInterval)
		return
	case m.Bounds == measures.BoundsExact:
		results.setExact(e.getOwn(m.id, s))
		return
	}
	hidden := e.getHidden(m.id, s)
	results.setSums(e.getOwn(m.id, s), hidden)
	for index := 0; index < len(hidden) && m.Bounds == measures.BoundsSigned && e.hasProducts; index++ {
		margin := cell.GetNegativeLimit(hidden[index])
		results.lows[index], results.highs[index] = results.lows[index]-margin, results.highs[index]+margin
	}
	for index := 0; index < len(hidden) && m.Grain == measures.GrainBasket; index++ {
		if value := results.values[index]; !e.hasBaskets(index) {
			results.setRow(index, nullInterval)
		} else if e.hasCategoryRows && e.getHidden(measures.Sales, s)[index] != 0 {
			results.setRow(index, interval{value, value, model.Null}) // A folded cell does not count its baskets.
		}
	}
}

// removeUncertainValues sets to null what the cells of each row do not prove of an accumulated measure: the value of a
// side without cells, unless that is certainly 0, and the bounds that a doubt could falsify.
func (e *evaluator) removeUncertainValues(results intervals, m *measure, s side) {
	mayLoseBounds := e.Spec.HasBounds && !m.describesFolding() && e.table.hasDoubts()
	mayBeUnbounded, sales := mayLoseBounds && e.table.mayBeUnbounded(), e.getOwn(measures.Sales, s.getIndex())
	for index := range sales {
		isEmpty := sales[index] == 0 && e.isEmpty(index, m, s.getIndex())
		if isEmpty {
			switch state := e.findEmptyState(index, m, s); {
			case state == sideKnown, state != sideUnknown && m.describesFolding():
			case state == sideFolded:
				results.values[index] = model.Null
			default:
				results.setRow(index, nullInterval)
				continue
			}
		}
		switch {
		case !mayLoseBounds || !e.needsBounds && !isEmpty:
		case !e.hasUnknownAmounts(index, s) && (!mayBeUnbounded || !e.isUnbounded(index, m, s)):
		case isEmpty:
			results.setRow(index, nullInterval)
		default:
			results.lows[index], results.highs[index] = model.Null, model.Null
		}
	}
}

// removeUnrecordedValues sets to null the rows whose side has a day before the first of the measure.
func (e *evaluator) removeUnrecordedValues(results intervals, m *measure, s side) {
	if e.Ranges[s.getRangeIndex()].First >= m.firstDay {
		return
	}
	for index := range e.rows {
		if e.table.findRowDays(&e.rows[index], s.getRangeIndex()).First < m.firstDay {
			results.setRow(index, nullInterval)
		}
	}
}

// sideState says how much of one measure of a row is defined on one side.
type sideState uint8

const (
	sideKnown sideState = iota
	// sideFolded has only bounds, and sideOpen not even those. Both have the measures that describe folding.
	sideFolded
	sideOpen
	sideUnknown
)

// isEmpty reports whether a row without sales has no cell for m on a side. The other measures do not count, so that no
// column depends on which others a query has. Over the whole range, the total always has a value, and so has each row
// with any amount, whether or not the query has a comparison.
func (e *evaluator) isEmpty(index int, m *measure, s sideIndex) bool {
	if s != sideAll {
		return !e.hasAmount(m) || e.getOwn(m.id, s)[index] == 0
	}
	for _, position := range e.amountPositions {
		if e.getOwnAccumulator(position)[index] != 0 {
			return false
		}
	}
	return !e.isTotal()
}

// hasAmount reports whether the table has m, and a value of it shows that a row has cells.
func (p *Plan) hasAmount(m *measure) bool {
	return m.Grain != measures.GrainOwnCell && p.positions[m.id] >= 0
}

// hasHiddenCells reports whether a cell with sales or m may be partly inside a row. Without a comparison, any cell
// counts.
func (e *evaluator) hasHiddenCells(index int, m *measure, s sideIndex) bool {
	for position := 0; position < e.sideWidth && len(e.offsets) == 0; position++ {
		if e.getHiddenAt(s, position)[index] != 0 {
			return true
		}
	}
	return e.getHidden(measures.Sales, s)[index] != 0 || e.hasAmount(m) && e.getHidden(m.id, s)[index] != 0
}

// findEmptyState returns the state of a side without cells. It is 0 only if the store-hours behind it have arrived in
// full, and nothing in them is folded.
func (e *evaluator) findEmptyState(index int, m *measure, s side) sideState {
	var hourCount int64
	if isPaired := s.statistic == statisticCurrent || s.statistic == statisticPrevious; isPaired {
		hourCount = e.getPairCounts(s.comparison, sums.PairedHours)[index]
	} else if len(e.offsets) > 0 {
		hourCount = e.getPairCounts(s.comparison, sums.KnownHours)[index]
	}
	switch {
	case s.statistic != statisticValue && hourCount == 0,
		s.statistic == statisticPreviousTotal && !e.getTotal().hasEarlierRange(s):
		return sideUnknown
	case e.hasHiddenCells(index, m, s.getIndex()):
		return sideFolded
	case hourCount == 0 || e.getPairCounts(s.comparison, sums.OpenHours)[index] > 0 || e.hasUnknownAmounts(index, s):
		return sideOpen
	}
	return sideKnown
}

// hasEarlierRange reports whether any selected store has sales in the range of s, which the query is compared with. If
// none has, the only known days are those of shut and unopened stores, and their 0 would pass for that of the whole
// selection. e must be the total.
func (e *evaluator) hasEarlierRange(s side) bool {
	return e.getPairCounts(s.comparison, sums.PairedHours)[0] > 0 ||
		e.getOwn(measures.Sales, s.getIndex())[0] != 0 || e.getHidden(measures.Sales, s.getIndex())[0] != 0
}

// describeColumn returns a column of the result without its name and values. e must be the total.
func (e *evaluator) describeColumn(c outputColumn) model.MeasureColumn {
	total := e.evaluateColumn(c).getRow(0)
	column := model.MeasureColumn{Total: total.getBound(c.bound), Unallocated: model.Null}
	if c.isRounded() {
		column.Total = divideValues(column.Total, ratioPrecision, 1)
	}
	if current, _ := c.getSides(); total != nullInterval && c.bound == boundNone && c.statistic < statisticChange {
		column.Unallocated = e.sumUnallocated(c.measure, current.getIndex())
	}
	return column
}

// sumUnallocated returns model.MeasureColumn.Unallocated.
func (e *evaluator) sumUnallocated(m *measure, s sideIndex) int64 {
	switch {
	case m.Kind == measures.KindDifference:
		return subtractValues(e.sumUnallocated(m.operands[0], s), e.sumUnallocated(m.operands[1], s))
	case m.Grain == measures.GrainProduct:
		return e.table.getUnallocated()[e.sideOffsets[s]+e.positions[m.id]]
	}
	return model.Null
}
