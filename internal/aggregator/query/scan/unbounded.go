package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/wire"
)

// Bounds assume that every part of a folded cell is positive, and that a category's sales are in no other category.
// They also assume that the cells hold every amount. This file finds the rows for which any of that may be false.

// figure describes one sum of a row, as far as the caveats depend on it.
type figure struct {
	*row
	// rangeIndex is that of its days in Scope.Ranges.
	rangeIndex int
	// isRefund is false for sales, units and baskets.
	isRefund bool
	// isFootfall is set for the count of all transactions, which only the excess of a gateway's restore can lower.
	isFootfall bool
	// isCompared is set for a side of a comparison.
	isCompared bool
	// isCutByHour is set for a compared side with an unfinished day, which uses hours and no breakdown.
	isCutByHour    bool
	hasFoldedSales bool
}

// memberShare describes those members of a caveat's product that are in one product group.
type memberShare struct {
	count, lastPosition int
	isWhole             bool
}

// isSplit reports whether a product group, or the total, has some but not all of the categories that caveat concerns.
func (t *Table) isSplit(caveat *layout.Caveat, productGroup int) bool {
	p, key := t.plan, [2]int{int(caveat.Kind), int(caveat.Product)}
	if !p.hasProducts {
		return false
	}
	if t.splitGroups[key] == nil {
		products, members := p.layout.Catalog.Products, p.layout.CategoryOrder
		switch {
		case caveat.Product == cell.RestOfStore || int(caveat.Product) >= len(products):
		case caveat.Kind == wire.Caveat_OUTDATED_CATALOG:
			members = []cell.Product{caveat.Product, p.layout.Index.UnknownCategory}
		default:
			members = products[caveat.Product].Members
		}
		shares := make([]memberShare, len(p.productGroups)+1)
		for position, member := range members {
			if group := p.categoryGroups[member] - 1; group >= 0 {
				for _, share := range [...]*memberShare{&shares[group], &shares[len(shares)-1]} {
					*share = memberShare{share.count + 1, position, share.count+1 == len(members)}
				}
			}
		}
		if t.splitGroups == nil {
			t.splitGroups = map[[2]int][]memberShare{}
		}
		t.splitGroups[key] = shares
	}
	// Only the bounds of a single category leave out the folded sales that it is known to have no part in.
	share := t.splitGroups[key][productGroup]
	isCategory := p.isSingleCategory || p.hasCategoryRows && productGroup < len(p.productGroups)
	isComplete := isCategory && p.excludedPosition >= 0 && caveat.CompleteMembers>>share.lastPosition&1 != 0
	return share.count > 0 && !share.isWhole && !isComplete
}

// isUnbounded reports whether the cells give no true bounds of f.
func (t *Table) isUnbounded(f figure) bool {
	p, productGroup, hasSomeHours := t.plan, int(f.groups[axisProduct]), f.isCutByHour || t.plan.hasHourFilter()
	if !f.isTotal() {
		hasHour := slices.Min(t.keys[f.groups[axisTime]][1:]) != nullTime
		if p.productGroups[productGroup].isFolded || !hasHour && p.dimensions&layout.HourDimensions != 0 {
			return false // The row is an exact sum of folded cells.
		}
		hasSomeHours = hasSomeHours || hasHour
	}
	if !f.isCompared && t.hasFlag(f.row, layout.FlagUnallocatedReplay, f.rangeIndex) &&
		(hasSomeHours || t.isSplit(&layout.Caveat{Product: cell.RestOfStore}, productGroup)) {
		return true
	}
	return t.hasCaveat(f.row, f.rangeIndex, func(c *layout.Caveat) bool {
		if !c.IsUnconditional && (!f.hasFoldedSales || f.isFootfall) || f.isFootfall && c.Kind != wire.Caveat_NEGATIVE_HOUR {
			return false
		}
		switch c.Kind {
		case wire.Caveat_NEGATIVE_HOURLY_CATEGORY:
			return !f.isRefund && (p.isHourly || f.isCutByHour) && t.isSplit(c, productGroup)
		case wire.Caveat_NEGATIVE_DAILY_CATEGORY:
			return !f.isRefund && !p.isHourly && t.isSplit(c, productGroup)
		case wire.Caveat_NEGATIVE_HOUR:
			return !f.isRefund && hasSomeHours
		case wire.Caveat_NEGATIVE_REFUND, wire.Caveat_NEGATIVE_REFUND_PAID:
			return f.isRefund && p.Spec.RefundsByReturnDate == (c.Kind == wire.Caveat_NEGATIVE_REFUND_PAID) &&
				(hasSomeHours && c.Product == cell.RestOfStore || t.isSplit(c, productGroup))
		}
		return c.Kind == wire.Caveat_OUTDATED_CATALOG && t.isSplit(c, productGroup)
	})
}

// hasUnboundedSums reports whether a row may have amounts that no accumulator shows, in any of the query's ranges.
func (t *Table) hasUnboundedSums(r *row) bool {
	if t.getCaveats() == nil && !t.hasUnallocatedReplay() {
		return false
	}
	for rangeIndex := range t.plan.Ranges {
		if t.isUnbounded(figure{row: r, rangeIndex: rangeIndex}) ||
			t.plan.needsRefunds() && t.isUnbounded(figure{row: r, rangeIndex: rangeIndex, isRefund: true}) {
			return true
		}
	}
	return false
}

// HasUnallocated reports whether a cell of any side only overlaps the filter, even if its amounts cancel out.
func (t *Table) HasUnallocated() bool {
	p, total := t.plan, t.plan.getTotalRow()
	mayHaveCaveat := p.hasProductFilter || p.hasHourFilter()
	return !isZero(t.getUnallocated()) || t.hasMisplacedSales() || t.hasUnallocatedReplay() ||
		mayHaveCaveat && t.hasUnboundedSums(&total)
}

// mayOmitUnboundedRows reports whether a row may have amounts that no accumulator shows, although it is not listed.
func (t *Table) mayOmitUnboundedRows() bool {
	if !t.plan.hasProducts && !t.plan.isHourly {
		return false
	}
	if t.hasUnallocatedReplay() {
		return true
	}
	index := t.getCaveats()
	return index != nil && slices.ContainsFunc(index[len(index)-1], func(c layout.Caveat) bool {
		isRefund := c.Kind == wire.Caveat_NEGATIVE_REFUND || c.Kind == wire.Caveat_NEGATIVE_REFUND_PAID
		return c.IsUnconditional && (!isRefund || t.plan.needsRefunds())
	})
}

// mayBeCutByHour reports whether a compared side of a row has an open day, or may have the current day of a closed
// store.
func (e *evaluator) mayBeCutByHour(index int, s side) bool {
	getCount := func(count cell.Measure) int64 { return e.getPairCounts(s.comparison, count)[index] }
	hasUnpairedHours := getCount(sums.PairedHours) < getCount(sums.KnownHours)
	return getCount(sums.OpenHours) > 0 ||
		e.Spec.ChainTime != 0 && s.statistic >= statisticCurrentTotal && hasUnpairedHours
}

// hasMisplacedSales reports whether a row by product may have sales of another one. No folded row would show that.
func (t *Table) hasMisplacedSales() bool {
	p := t.plan
	if p.dimensions&layout.ProductDimensions == 0 || p.categoryGroups[p.layout.Index.UnknownCategory] == 0 {
		return false // Under a filter without the unknown category, such sales are missing from the total too.
	}
	index := t.getCaveats()
	return index != nil && slices.ContainsFunc(index[len(index)-1], func(c layout.Caveat) bool {
		return c.Kind == wire.Caveat_OUTDATED_CATALOG
	})
}

// hasUnallocatedReplay reports whether the query divides by product or hour a store-day whose replayed sales have none.
func (t *Table) hasUnallocatedReplay() bool {
	return (t.plan.hasProducts || t.plan.isHourly) && t.findFlaggedDays(layout.FlagUnallocatedReplay) != nil
}

// hasUnknownAmounts reports whether a side of a row sums a store-day with amounts that are withheld, unreceived or
// unverified. Those can have any size and, as coupons and voids, either sign.
func (e *evaluator) hasUnknownAmounts(index int, s side) bool {
	bit := uint16(1) << s.getIndex()
	if e.testedSides&bit == 0 {
		e.findUnknownAmounts(s)
	}
	return e.unknownSides[index]&bit != 0
}

func (e *evaluator) findUnknownAmounts(s side) {
	bit, rangeIndex := uint16(1)<<s.getIndex(), s.getRangeIndex()
	e.testedSides |= bit
	// Of the days that have not arrived in full, a comparison keeps the open ones, and a total one the silent ones too.
	always, ifOpen := e.findFlags(layout.FlagUnverified, rangeIndex), uint16(0)
	if s.statistic >= statisticCurrentTotal {
		always |= e.findFlags(layout.FlagSilent, rangeIndex)
	}
	var openHours []int64
	if s.statistic == statisticValue {
		always |= e.findFlags(layout.FlagMissing, rangeIndex)
	} else {
		openHours = e.getPairCounts(s.comparison, sums.OpenHours)
	}
	if !isZero(openHours) {
		ifOpen = e.findFlags(layout.FlagMissing, rangeIndex)
	}
	for index, flags := range e.rowFlags[:len(e.rows)] {
		if flags&always != 0 || flags&ifOpen != 0 && openHours[index] > 0 {
			e.unknownSides[index] |= bit
		}
	}
}

// findFlags returns the bit of rowFlags that says whether a row has flag in an element of Scope.Ranges.
func (e *evaluator) findFlags(flag layout.DayFlag, rangeIndex int) uint16 {
	bit := uint16(1) << (int(flag)*(1+maxComparisons) + rangeIndex)
	if e.testedFlags&bit != 0 || e.table.findFlaggedDays(flag) == nil {
		return bit
	}
	e.testedFlags |= bit
	hasFlag := false
	for index := range e.rows {
		r := &e.rows[index]
		if index == 0 || r.record != e.rows[index-1].record { // The rows of a record differ only in their product.
			hasFlag = e.table.hasFlag(r, flag, rangeIndex)
		}
		if hasFlag {
			e.rowFlags[index] |= bit
		}
	}
	return bit
}

// mayBeUnbounded is false if isUnbounded is for every figure.
func (t *Table) mayBeUnbounded() bool {
	return t.getCaveats() != nil || t.findFlaggedDays(layout.FlagUnallocatedReplay) != nil
}

// isUnbounded is that of Table for an accumulated measure of a row.
func (e *evaluator) isUnbounded(index int, m *measure, s side) bool {
	isCompared := s.statistic != statisticValue
	return e.table.isUnbounded(figure{
		row: &e.rows[index], rangeIndex: s.getRangeIndex(), isRefund: m.Source.IsRefund(),
		isFootfall: m.Grain == measures.GrainBasket && !e.isCategory(index),
		isCompared: isCompared, isCutByHour: isCompared && e.mayBeCutByHour(index, s),
		hasFoldedSales: e.getHidden(measures.Sales, s.getIndex())[index] != 0,
	})
}
