package scan

import (
	"cmp"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// maxBlockRows amortizes the decisions that depend only on a column, and keeps a block's sides in the L1 cache.
	maxBlockRows = 32
	// maxGroupWidth allows every measure and the excluded sales on every side.
	maxGroupWidth = int(accumulatedMeasureCount+1) * int(sideCount)
)

// rowSums holds what the columns of one row, or of the total, are computed from.
type rowSums struct {
	// own sums the cells inside the row, and hidden those that may be partly inside. Each has groupWidth accumulators.
	own, hidden []int64
	pairCounts  []int64
	hasFootfall bool
	// isCategory is set if the sums are those of one category.
	isCategory bool
	// These bit sets of sides cache rowBlock.hasUnknownAmounts, which is the same for all measures.
	testedSides, unknownSides uint16
	rowKey
}

// rowBlock evaluates columns for a few rows of a table at once, or for its total.
type rowBlock struct {
	*Plan
	table *Table
	// total is nil in the total, which is a block of one row.
	total *rowBlock
	rows  []rowSums
	// needsBounds is false if only the values of the intervals are read.
	needsBounds bool
	// buckets holds those of the table in order. Only the total has it.
	buckets []*timeBucket
	// Most columns share their operands. These bit sets of sides say which elements of sides are valid.
	knownSides [measureComparedCount]uint16

	rowStorage    [maxBlockRows]rowSums
	hiddenStorage [maxBlockRows][maxGroupWidth]int64
	sides         [measureComparedCount][sideCount][maxBlockRows]interval
	column        [maxBlockRows]interval
}

var (
	rowBlockPool = sync.Pool{New: func() any { return new(rowBlock) }}
	zeroGroup    [maxGroupWidth]int64
)

func newRowBlock(t *Table, total *rowBlock) *rowBlock {
	b := rowBlockPool.Get().(*rowBlock)
	b.Plan, b.table, b.total, b.needsBounds = t.plan, t, total, true
	return b
}

func (b *rowBlock) release() {
	b.Plan, b.table, b.total, b.buckets = nil, nil, nil, nil
	clear(b.rowStorage[:])
	rowBlockPool.Put(b)
}

func (b *rowBlock) resetRows(rowCount int) {
	b.rows = b.rowStorage[:rowCount]
	clear(b.knownSides[:])
}

// newTotalBlock returns the total of t, given the sums of its product groups and of its pair counts.
func newTotalBlock(t *Table, buckets []*timeBucket, own, pairCounts []int64) *rowBlock {
	b := newRowBlock(t, nil)
	b.buckets = buckets
	b.resetRows(1)
	hidden := append(b.hiddenStorage[0][:0], t.getUnallocated()...)
	addVector(hidden, t.getUndated())
	if b.isSingleCategory {
		b.subtractExcludedSales(hidden, own)
	}
	b.rows[0] = rowSums{
		own: own, hidden: hidden, pairCounts: pairCounts, rowKey: b.getTotalKey(),
		hasFootfall: !b.hasProductFilter || b.isSingleCategory, isCategory: b.isSingleCategory,
	}
	return b
}

// loadRows replaces the rows of b. rows has at most maxBlockRows elements.
func (b *rowBlock) loadRows(rows []row) {
	p := b.Plan
	b.resetRows(len(rows))
	for index := range rows {
		r, record, groupIndex := &b.rows[index], b.table.resolveAddress(rows[index].address), rows[index].groups[axisProduct]
		group := &p.productGroups[groupIndex]
		r.own, r.pairCounts = record[int(groupIndex)*p.groupWidth:], record[p.pairCountsOffset:]
		r.testedSides, r.unknownSides = 0, 0
		r.hasFootfall, r.isCategory = !group.isFolded, p.hasCategoryRows && !group.isFolded
		r.rowKey = rowKey{b.total.buckets[rows[index].groups[axisTime]], int(rows[index].groups[axisStore]), int(groupIndex)}
		if !p.Spec.HasBounds || group.isFolded {
			r.hidden = zeroGroup[:]
			continue
		}
		r.hidden = append(b.hiddenStorage[index][:0], record[p.getHiddenOffset(0):][:p.groupWidth]...)
		for _, hiddenGroup := range group.hiddenGroups {
			addVector(r.hidden, record[p.getHiddenOffset(hiddenGroup):][:p.groupWidth])
		}
		p.subtractExcludedSales(r.hidden, r.own)
	}
}

func isZero(values []int64) bool {
	for _, value := range values {
		if value != 0 {
			return false
		}
	}
	return true
}

// getPairCount returns a measure of sums.CountedPairs for an index into pairOffsets.
func (p *Plan) getPairCount(r *rowSums, offsetIndex int, count cell.Measure) int64 {
	return r.pairCounts[offsetIndex*p.pairCountWidth+count]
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

// hasAmounts reports whether sums, a row's own or hidden ones, have sales or the accumulated measure m on a side. The
// other measures do not count, so that no column depends on which others a query has.
func (p *Plan) hasAmounts(sums []int64, m measure, s comparisonOperand) bool {
	side := sums[p.sideOffsets[s]:]
	return side[p.positions[measureSales]] != 0 || m != measureOwnCells && p.positions[m] >= 0 && side[p.positions[m]] != 0
}

// isEmpty reports whether r has no cell for m on a side. Over the whole range, the total always has a value, and so
// has each row with any amount, whether or not the query has a comparison.
func (b *rowBlock) isEmpty(r *rowSums, m measure, s comparisonOperand) bool {
	if s == sideAll {
		return b.total != nil && isZero(r.own[:b.amountWidth])
	}
	return !b.hasAmounts(r.own, m, s)
}

// findState returns the state of an accumulated measure of r, on the side of a statistic before statisticChange.
func (b *rowBlock) findState(r *rowSums, m measure, stat statistic, comparison int) sideState {
	if b.isEmpty(r, m, getSide(stat, comparison)) {
		return b.findEmptyState(r, m, stat, comparison)
	}
	return sideKnown
}

// findEmptyState returns the state of a side without cells. It is 0 only if the store-hours behind it have arrived in
// full, and nothing in them is folded.
func (b *rowBlock) findEmptyState(r *rowSums, m measure, stat statistic, comparison int) sideState {
	var hourCount, openCount int64
	if len(b.offsets) > 0 {
		hourCount, openCount = b.getPairCount(r, comparison, sums.KnownHours), b.getPairCount(r, comparison, sums.OpenHours)
		if stat == statisticCurrent || stat == statisticPrevious {
			hourCount = b.getPairCount(r, comparison, sums.PairedHours)
		}
	}
	switch s := getSide(stat, comparison); {
	case s != sideAll && hourCount == 0, stat == statisticPreviousTotal && !cmp.Or(b.total, b).hasEarlierRange(comparison):
		return sideUnknown
	case b.hasAmounts(r.hidden, m, s), len(b.offsets) == 0 && !isZero(r.hidden[:b.sideWidth]):
		return sideFolded
	case hourCount == 0 || openCount > 0 || b.hasUnknownAmounts(r, stat, comparison):
		return sideOpen
	}
	return sideKnown
}

// hasEarlierRange reports whether any selected store has sales in the range that the query is compared with. If none
// has, the only known days are those of shut and unopened stores, and their 0 would pass for that of the whole
// selection. b must be the total.
func (b *rowBlock) hasEarlierRange(comparison int) bool {
	r, s := &b.rows[0], getSide(statisticPreviousTotal, comparison)
	return b.getPairCount(r, comparison, sums.PairedHours) > 0 ||
		b.hasAmounts(r.own, measureSales, s) || b.hasAmounts(r.hidden, measureSales, s)
}
