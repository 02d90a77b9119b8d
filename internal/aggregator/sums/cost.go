package sums

import "time"

// Estimated CPU times. They need only be right within a small factor.
const (
	// pageCost is for fetching and decoding one page, and laneCost for then adding one store's lane of it.
	pageCost = 200 * time.Nanosecond
	laneCost = 3 * time.Nanosecond
	// stepCost is for finding the rows of one day or one whole period.
	stepCost = time.Microsecond
	// blockOpenCost is for the cache misses of a stored block's directories.
	blockOpenCost = 5 * time.Microsecond
	// lookupCost is for finding one product in a stored block, and productCost for one product in a scan of the block.
	lookupCost  = 500 * time.Nanosecond
	productCost = 40 * time.Nanosecond
)

// ReadShape holds the sizes that the cost of one Reader.Add depends on.
type ReadShape struct {
	Axis                Axis
	DayCount, ShardSize int
	// SingleCount is the result of Schema.CountSingleStores or, under ByStore, the number of stores.
	SingleCount int
}

// EstimateRead returns the CPU time of reading the list, if its pages are in memory.
func (l *ColumnList) EstimateRead(shape ReadShape) time.Duration {
	const hourCount = 24
	plan := l.getPlan(l.all)
	rowCost := time.Duration(len(plan.pages)) * pageCost
	columnsCost := time.Duration(len(plan.terms)) *
		(time.Duration(countPages(shape.ShardSize))*pageCost + time.Duration(shape.SingleCount)*laneCost)
	storesCost := min(time.Duration(shape.SingleCount)*rowCost, columnsCost)
	switch {
	case shape.Axis == ByDay:
		return time.Duration(shape.DayCount) * (storesCost + min(rowCost, time.Duration(len(plan.terms))*pageCost/PeriodDays))
	case shape.Axis != BySlot:
		tableCount := min(shape.DayCount, PeriodDays/2+shape.DayCount/PeriodDays)
		return time.Duration(tableCount) * (stepCost + rowCost + storesCost)
	case plan.isBasic:
		return time.Duration(shape.DayCount) * (stepCost + time.Duration(1+shape.SingleCount)*rowCost)
	}
	lookupCount := time.Duration(len(l.getTargets().products))
	blockCost := blockOpenCost + min(lookupCount*lookupCost, time.Duration(len(l.all.Products))*productCost)
	return time.Duration(shape.DayCount) * (hourCount*rowCost + time.Duration(shape.SingleCount)*blockCost)
}
