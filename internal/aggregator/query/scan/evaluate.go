package scan

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// ratioPrecision is the factor by which ratios are finer than their columns, so that rounding affects neither their
// changes nor the order of rows.
const ratioPrecision = 10_000

// minOwnCellPercent is the share of its store-days on which a category needs a cell of its own to have a change. Below
// it, the days on which the category happens to reach the privacy threshold outweigh any real movement.
const minOwnCellPercent = 80

// roundValue turns a result of evaluate into the value of a column.
func (c outputColumn) roundValue(value int64) int64 {
	isRatio := c.measure == measureAverageBasket || c.measure == measureReturnRate || c.measure == measureOwnCellRate
	if !isRatio || c.statistic == statisticRelativeChange || c.statistic == statisticRelativeTotalChange {
		return value
	}
	return divideValues(value, ratioPrecision, 1)
}

// rowSums holds what the columns of one row, or of the total, are computed from.
type rowSums struct {
	table *Table
	// own sums the cells inside the row, and hidden those that may be partly inside. Each has groupWidth accumulators.
	own, hidden []int64
	pairCounts  []int64
	hasFootfall bool
	// isCategory is set if the sums are those of one category.
	isCategory bool
	// total is nil in the total.
	total *rowSums
	// sides holds those results of computeSide whose bit is set in knownSides. Most columns share their operands.
	sides      [measureComparedCount][sideCount]interval
	knownSides [measureComparedCount]uint16
}

// newTotalSums returns the total of t, given the sum of all of its records.
func newTotalSums(t *Table, sum []int64) *rowSums {
	p := t.plan
	total := &rowSums{
		table: t, own: make([]int64, p.groupWidth), hidden: slices.Clone(t.getUnallocated()),
		pairCounts: sum[p.pairCountsOffset:], hasFootfall: !p.hasProductFilter || p.isSingleCategory,
		isCategory: p.isSingleCategory,
	}
	addVector(total.hidden, t.getUndated())
	for group := range p.productGroups {
		addVector(total.own, sum[group*p.groupWidth:][:p.groupWidth])
	}
	if p.isSingleCategory {
		p.subtractExcludedSales(total.hidden, total.own)
	}
	return total
}

func (r *rowSums) loadRow(source *row) {
	p, record := r.table.plan, r.table.resolveAddress(source.address)
	group := &p.productGroups[source.groups[axisProduct]]
	clear(r.knownSides[:])
	r.own, r.pairCounts = record[int(source.groups[axisProduct])*p.groupWidth:], record[p.pairCountsOffset:]
	r.hasFootfall, r.isCategory = !group.isFolded, p.hasCategoryRows && !group.isFolded
	if !p.Spec.HasBounds || group.isFolded {
		clear(r.hidden)
		return
	}
	copy(r.hidden, record[p.getHiddenOffset(0):])
	for _, hiddenGroup := range group.hiddenGroups {
		addVector(r.hidden, record[p.getHiddenOffset(hiddenGroup):][:p.groupWidth])
	}
	p.subtractExcludedSales(r.hidden, r.own)
}

func isZero(values []int64) bool {
	for _, value := range values {
		if value != 0 {
			return false
		}
	}
	return true
}

// sumMeasure returns an accumulated measure of one side, whether or not the row has cells on it.
func (r *rowSums) sumMeasure(m measure, s side) interval {
	p := r.table.plan
	if m == measureFootfall && r.total == nil && p.needsStoreFootfall {
		footfall := r.table.getStoreFootfall(s)
		return newInterval(footfall[0], footfall[1])
	}
	if p.positions[m] < 0 || m == measureFootfall && !r.hasFootfall {
		return nullInterval
	}
	own, hidden := r.own[p.sideOffsets[s]:], r.hidden[p.sideOffsets[s]:]
	switch value := own[p.positions[m]]; {
	case m.describesFolding():
		return newInterval(value, 0)
	case m == measureFootfall && p.hasCategoryRows && hidden[p.positions[measureSales]] != 0:
		return interval{value, value, model.Null} // A folded cell does not count its baskets.
	default:
		return newInterval(value, hidden[p.positions[m]])
	}
}

// getPairCount returns a measure of sums.Reader.CountPairs for an index into pairOffsets.
func (r *rowSums) getPairCount(offsetIndex int, count cell.Measure) int64 {
	return r.pairCounts[offsetIndex*r.table.plan.pairCountWidth+count]
}

// countStoreDays returns the divisor of measureOwnCellRate for a statistic before statisticChange.
func (r *rowSums) countStoreDays(stat statistic, comparison int) int64 {
	switch stat {
	case statisticValue:
		return r.getPairCount(len(r.table.plan.offsets), sums.LaterDays)
	case statisticCurrentTotal:
		return r.getPairCount(comparison, sums.LaterDays)
	case statisticPreviousTotal:
		return r.getPairCount(comparison, sums.EarlierDays)
	}
	return r.getPairCount(comparison, sums.PairedDays)
}

// hasEnoughOwnCells reports whether folding leaves enough of a category's side to compute a change or a share from it.
func (r *rowSums) hasEnoughOwnCells(stat statistic, comparison int) bool {
	p, s := r.table.plan, getSide(stat, comparison)
	if !r.isCategory || !p.needsMeasure(measureOwnCellRate) || !p.needsSide(s) {
		return true
	}
	offset := p.sideOffsets[s]
	return r.hidden[offset+p.positions[measureSales]] == 0 ||
		100*r.own[offset+p.positions[measureOwnCells]] >= minOwnCellPercent*r.countStoreDays(stat, comparison)
}

// hasEarlierRange reports whether any selected store has anything in the range that the query is compared with. If none
// has, the only known days are those of shut and unopened stores, and their 0 would pass for that of the whole
// selection. r must be the total.
func (r *rowSums) hasEarlierRange(comparison int) bool {
	p := r.table.plan
	offset := p.sideOffsets[getSide(statisticPreviousTotal, comparison)]
	return r.getPairCount(comparison, sums.PairedHours) > 0 ||
		!isZero(r.own[offset:][:p.amountWidth]) || !isZero(r.hidden[offset:][:p.amountWidth])
}

// evaluateSide returns a measure for a statistic before statisticChange.
func (r *rowSums) evaluateSide(m measure, stat statistic, comparison int) interval {
	s := getSide(stat, comparison)
	if r.knownSides[m]>>s&1 == 0 {
		r.sides[m][s] = r.computeSide(m, stat, comparison)
		r.knownSides[m] |= 1 << s
	}
	return r.sides[m][s]
}

func (r *rowSums) computeSide(m measure, stat statistic, comparison int) interval {
	p, s := r.table.plan, getSide(stat, comparison)
	if !p.needsSide(s) {
		return nullInterval
	}
	var result interval
	switch m {
	case measureNet:
		result = r.sumMeasure(measureSales, s).subtract(r.sumMeasure(measureRefundCents, s))
	case measureAverageBasket:
		result = r.sumMeasure(measureSales, s).divide(r.sumMeasure(measureFootfall, s), ratioPrecision)
	case measureReturnRate:
		result = r.sumMeasure(measureRefundCents, s).divide(r.sumMeasure(measureSales, s), basisPoints*ratioPrecision)
	case measureOwnCellRate:
		if !r.isCategory || !p.needsMeasure(m) {
			return nullInterval
		}
		storeDays := newInterval(r.countStoreDays(stat, comparison), 0)
		return r.sumMeasure(measureOwnCells, s).divide(storeDays, basisPoints*ratioPrecision)
	default:
		result = r.sumMeasure(m, s)
	}
	if !isZero(r.own[p.sideOffsets[s]:][:p.amountWidth]) || s == sideAll && (r.total == nil || m.describesFolding()) {
		return result
	}
	// A side without cells is 0 only if the store-hours behind it have arrived in full, and nothing in them is folded.
	var hourCount, openCount int64
	if len(p.offsets) > 0 {
		hourCount, openCount = r.getPairCount(comparison, sums.KnownHours), r.getPairCount(comparison, sums.OpenHours)
		if stat == statisticCurrent || stat == statisticPrevious {
			hourCount = r.getPairCount(comparison, sums.PairedHours)
		}
	}
	switch isFolded := !isZero(r.hidden[p.sideOffsets[s]:][:p.sideWidth]); {
	case s != sideAll && hourCount == 0, stat == statisticPreviousTotal && !cmp.Or(r.total, r).hasEarlierRange(comparison):
		return nullInterval
	case m.describesFolding():
	case isFolded:
		result[boundNone] = model.Null
	case hourCount == 0 || openCount > 0:
		return nullInterval
	}
	return result
}

// evaluateColumn returns every bound of a column.
func (r *rowSums) evaluateColumn(c outputColumn) interval {
	if c.measure == measureComparedCount {
		return newInterval(r.getPairCount(c.comparison, sums.PairedHours), 0)
	}
	current, previous := c.statistic.getOperands()
	result := r.evaluateSide(c.measure, current, c.comparison)
	// operand holds the side that the current one is compared with, or is a share of.
	operand := r
	switch c.statistic {
	case statisticShare:
		operand = cmp.Or(r.total, r)
		result = result.divide(operand.evaluateSide(c.measure, statisticValue, 0), basisPoints)
	case statisticChange, statisticTotalChange:
		result = result.subtract(r.evaluateSide(c.measure, previous, c.comparison))
	case statisticRelativeChange, statisticRelativeTotalChange:
		result = result.divide(r.evaluateSide(c.measure, previous, c.comparison), basisPoints)
		result = result.subtract(newInterval(basisPoints, 0))
	default:
		return result
	}
	if operand.isCategory && !c.measure.describesFolding() &&
		(!r.hasEnoughOwnCells(current, c.comparison) || !operand.hasEnoughOwnCells(previous, c.comparison)) {
		result[boundNone] = model.Null
	}
	return result
}

// describeColumn returns a column of the result without its values. r must be the total.
func (r *rowSums) describeColumn(c outputColumn) model.MeasureColumn {
	p, total := r.table.plan, r.evaluateColumn(c)
	column := model.MeasureColumn{Name: c.getName(), Total: c.roundValue(total[c.bound]), Unallocated: model.Null}
	if total == nullInterval || c.bound != boundNone || c.statistic >= statisticChange {
		return column
	}
	unallocated := r.table.getUnallocated()[p.sideOffsets[getSide(c.statistic, c.comparison)]:]
	if c.measure == measureNet {
		column.Unallocated = unallocated[p.positions[measureSales]] - unallocated[p.positions[measureRefundCents]]
	} else if c.measure < measureFootfall || c.measure == measureFoldedSales {
		column.Unallocated = unallocated[p.positions[c.measure]]
	}
	return column
}

// computeColumns returns each column's unrounded value for each of rows. r must be the total.
func (r *rowSums) computeColumns(columns []outputColumn, rows []row) [][]int64 {
	p, values := r.table.plan, make([][]int64, len(columns))
	storage := make([]int64, len(columns)*len(rows))
	// derived lists the statistics to evaluate, each with the values of its requested bounds.
	type derivedColumn struct {
		outputColumn
		values [len(interval{})][]int64
	}
	derived := make([]derivedColumn, 0, len(columns))
	for index, c := range columns {
		values[index] = slices.Clip(storage[index*len(rows):][:len(rows)])
		// Unless a comparison or a folded cell can list a row, every row has cells, so its value is an accumulator.
		isAccumulator := len(p.offsets) == 0 && !p.Spec.HasFoldedRows && c == outputColumn{measure: c.measure} &&
			c.measure < accumulatedMeasureCount && p.positions[c.measure] >= 0
		if isAccumulator {
			r.table.copyAccumulators(values[index], c.measure, rows)
			continue
		}
		// The bounds of one statistic are usually adjacent.
		c.bound = boundNone
		if len(derived) == 0 || derived[len(derived)-1].outputColumn != c {
			derived = append(derived, derivedColumn{outputColumn: c})
		}
		derived[len(derived)-1].values[columns[index].bound] = values[index]
	}
	sums := rowSums{table: r.table, hidden: make([]int64, p.groupWidth), total: r}
	for rowIndex := 0; rowIndex < len(rows) && len(derived) > 0; rowIndex++ {
		sums.loadRow(&rows[rowIndex])
		for index := range derived {
			result := sums.evaluateColumn(derived[index].outputColumn)
			for b := range result {
				if target := derived[index].values[b]; target != nil {
					target[rowIndex] = result[b]
				}
			}
		}
	}
	return values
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
