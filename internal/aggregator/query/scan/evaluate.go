package scan

import (
	"cmp"
	"slices"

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
	return !c.measure.isAdditive() && c.statistic != statisticRelativeChange && c.statistic != statisticRelativeTotalChange
}

// countStoreDays returns the divisor of measureOwnCellRate for a statistic before statisticChange.
func (p *Plan) countStoreDays(r *rowSums, stat statistic, comparison int) int64 {
	switch stat {
	case statisticValue:
		return p.getPairCount(r, len(p.offsets), sums.LaterDays)
	case statisticCurrentTotal:
		return p.getPairCount(r, comparison, sums.LaterDays)
	case statisticPreviousTotal:
		return p.getPairCount(r, comparison, sums.EarlierDays)
	}
	return p.getPairCount(r, comparison, sums.PairedDays)
}

// hasEnoughOwnCells reports whether folding leaves enough of a category's side to compute a change or a share from it.
func (p *Plan) hasEnoughOwnCells(r *rowSums, stat statistic, comparison int) bool {
	offset := p.sideOffsets[getSide(stat, comparison)]
	if !r.isCategory || offset < 0 {
		return true
	}
	own, hidden := r.own[offset+p.positions[measureSales]], r.hidden[offset+p.positions[measureSales]]
	return hidden == 0 || hidden > 0 && hidden <= own/minOwnSalesRatio ||
		100*r.own[offset+p.positions[measureOwnCells]] >= minOwnCellPercent*p.countStoreDays(r, stat, comparison)
}

// evaluateSide returns each row's measure for a statistic before statisticChange.
func (b *rowBlock) evaluateSide(m measure, stat statistic, comparison int) []interval {
	s := getSide(stat, comparison)
	results := b.sides[m][s][:len(b.rows)]
	if b.knownSides[m]>>s&1 != 0 {
		return results
	}
	b.knownSides[m] |= 1 << s
	getOperand := func(index int) []interval {
		return b.evaluateSide(measure(measures.Definitions[m].Operands[index]), stat, comparison)
	}
	switch {
	case !b.needsSide(s):
		fillIntervals(results, nullInterval)
	case m.hasKind(measures.KindDifference):
		subtrahends := getOperand(1)
		subtractIntervals(results, getOperand(0), subtrahends)
		for index, subtrahend := range subtrahends {
			if results[index].value == model.Null && subtrahend.value != model.Null && subtrahend.value != 0 {
				results[index].value = -subtrahend.value // The row has a cell, so it counts toward the total.
			}
		}
	case m.hasKind(measures.KindRatio):
		divideIntervals(results, getOperand(0), getOperand(1), measures.Definitions[m].Unit.GetScale()*ratioPrecision)
	case m == measureOwnCellRate:
		for index := range results {
			results[index] = nullInterval
			if r := &b.rows[index]; r.isCategory && b.needsMeasure(m) && b.positions[measureOwnCells] >= 0 {
				ownCount, dayCount := r.own[b.sideOffsets[s]+b.positions[measureOwnCells]], b.countStoreDays(r, stat, comparison)
				results[index] = newInterval(divideValues(ownCount, dayCount, basisPoints*ratioPrecision), 0)
			}
		}
	default:
		b.sumMeasure(results, m, s)
		for index := range results {
			switch state := b.findState(&b.rows[index], m, stat, comparison); {
			case state == sideKnown, state != sideUnknown && m.describesFolding():
			case state == sideFolded:
				results[index].value = model.Null
			default:
				results[index] = nullInterval
			}
		}
		b.removeFalseBounds(results, m, stat, comparison)
	}
	return results
}

// sumMeasure sets results to an accumulated measure of one side, whether or not the rows have cells on it.
func (b *rowBlock) sumMeasure(results []interval, m measure, s comparisonOperand) {
	position, salesPosition := b.sideOffsets[s]+b.positions[m], b.sideOffsets[s]+b.positions[measureSales]
	switch rows := b.rows[:len(results)]; {
	case m == measureFootfall && b.total == nil && b.needsStoreFootfall:
		footfall := b.table.getStoreFootfall(s)
		results[0] = newInterval(footfall[0], footfall[1])
	case b.positions[m] < 0:
		fillIntervals(results, nullInterval)
	case m.describesFolding():
		for index := range rows {
			results[index] = newInterval(rows[index].own[position], 0)
		}
	default:
		for index := range rows {
			results[index] = newInterval(rows[index].own[position], rows[index].hidden[position])
		}
		for index := 0; index < len(rows) && b.hasProducts && m != measureFootfall; index++ {
			results[index] = results[index].widen(cell.GetNegativeLimit(rows[index].hidden[position]))
		}
		for index := 0; index < len(rows) && m == measureFootfall; index++ {
			if value := results[index].value; !rows[index].hasFootfall {
				results[index] = nullInterval
			} else if b.hasCategoryRows && rows[index].hidden[salesPosition] != 0 {
				results[index] = interval{value, value, model.Null} // A folded cell does not count its baskets.
			}
		}
	}
}

// evaluateColumn returns every bound of a column for each row. The next call may overwrite the result.
func (b *rowBlock) evaluateColumn(c outputColumn) []interval {
	results := b.column[:len(b.rows)]
	if c.measure == measureComparedCount {
		for index := range results {
			results[index] = newInterval(b.getPairCount(&b.rows[index], c.comparison, sums.PairedHours), 0)
		}
		return results
	}
	current, previous := c.statistic.getOperands()
	values, total := b.evaluateSide(c.measure, current, c.comparison), cmp.Or(b.total, b)
	switch c.statistic {
	case statisticShare:
		fillIntervals(results, total.evaluateSide(c.measure, statisticValue, 0)[0])
		divideIntervals(results, values, results, basisPoints)
	case statisticChange, statisticTotalChange:
		subtractIntervals(results, values, b.evaluateSide(c.measure, previous, c.comparison))
	case statisticRelativeChange, statisticRelativeTotalChange:
		for index, base := range b.evaluateSide(c.measure, previous, c.comparison) {
			results[index] = values[index].divide(base, basisPoints).subtract(newInterval(basisPoints, 0))
		}
	default:
		return values
	}
	if !b.hasCategoryRows || c.measure.describesFolding() || !b.needsMeasure(measureOwnCellRate) {
		return results
	}
	for index := range results {
		// operand holds the side that the current one is compared with, or is a share of.
		r, operand := &b.rows[index], &b.rows[index]
		if c.statistic == statisticShare {
			operand = &total.rows[0]
		}
		if operand.isCategory &&
			(!b.hasEnoughOwnCells(r, current, c.comparison) || !b.hasEnoughOwnCells(operand, previous, c.comparison)) {
			results[index].value = model.Null
		}
	}
	return results
}

// describeColumn returns a column of the result without its values. b must be the total.
func (b *rowBlock) describeColumn(c outputColumn) model.MeasureColumn {
	total := b.evaluateColumn(c)[0]
	column := model.MeasureColumn{Name: c.getName(), Total: total.getBound(c.bound), Unallocated: model.Null}
	if c.isRounded() {
		column.Total = divideValues(column.Total, ratioPrecision, 1)
	}
	if total == nullInterval || c.bound != boundNone || c.statistic >= statisticChange {
		return column
	}
	unallocated := b.table.getUnallocated()[b.sideOffsets[getSide(c.statistic, c.comparison)]:]
	if c.measure == measureNet {
		column.Unallocated = unallocated[b.positions[measureSales]] - unallocated[b.positions[measureRefundCents]]
	} else if c.measure < measureFootfall || c.measure == measureFoldedSales {
		column.Unallocated = unallocated[b.positions[c.measure]]
	}
	return column
}

// computeColumns sets values to the unrounded value of each of rows, column after column. b must be the total.
// isOrder selects interval.getOrderValue.
func (b *rowBlock) computeColumns(values []int64, columns []outputColumn, rows []row, isOrder bool) {
	// Unless a comparison or a folded cell can list a row, every row has cells, so its value is an accumulator.
	needsEvaluation := func(c outputColumn) bool {
		return len(b.offsets) > 0 || b.Spec.HasFoldedRows || c != outputColumn{measure: c.measure} ||
			c.measure >= accumulatedMeasureCount || b.positions[c.measure] < 0
	}
	block, needsBlock := newRowBlock(b.table, b), slices.ContainsFunc(columns, needsEvaluation)
	defer block.release()
	block.needsBounds = slices.ContainsFunc(columns, func(c outputColumn) bool { return c.bound != boundNone })
	for start := 0; start < len(rows); start += maxBlockRows {
		blockRows := rows[start:min(start+maxBlockRows, len(rows))]
		if needsBlock {
			block.loadRows(blockRows)
		}
		var results []interval
		var evaluated outputColumn // The bounds of one statistic are usually adjacent.
		for index, c := range columns {
			target := values[index*len(rows)+start:][:len(blockRows)]
			if !needsEvaluation(c) {
				b.table.copyAccumulators(target, c.measure, blockRows)
				continue
			}
			evaluated.bound = c.bound
			if results == nil || evaluated != c {
				results, evaluated = block.evaluateColumn(c), c
			}
			for position, result := range results[:len(target)] {
				if isOrder {
					target[position] = result.getOrderValue(c.bound)
				} else {
					target[position] = result.getBound(c.bound)
				}
			}
		}
	}
}

func (t *Table) copyAccumulators(values []int64, m measure, rows []row) {
	p := t.plan
	for index := range rows {
		address, group := rows[index].address, int(rows[index].groups[axisProduct])
		values[index] = t.pages[address>>16-1][int(uint16(address))+group*p.groupWidth+p.positions[m]]
		if m == measureFootfall && p.productGroups[group].isFolded {
			values[index] = model.Null
		}
	}
}
