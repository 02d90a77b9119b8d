package scan

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// Bounds assume that every part of a folded cell is positive, and that a category's sales are in no other category.
// They also assume that the cells hold every amount. This file finds the rows for which any of that may be false.

// figure describes one sum of a row, as far as the caveats depend on it.
type figure struct {
	*rowKey
	offset cell.Day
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
	p, hasSomeHours := t.plan, f.isCutByHour || t.plan.hasHourFilter()
	if f.bucket != nil {
		hasHour := slices.Min(f.bucket.key[1:]) != nullTime
		if p.productGroups[f.productGroup].isFolded || !hasHour && p.dimensions&layout.HourDimensions != 0 {
			return false // The row is an exact sum of folded cells.
		}
		hasSomeHours = hasSomeHours || hasHour
	}
	if !f.isCompared && t.hasFlag(f.rowKey, layout.FlagUnallocatedReplay, f.offset) &&
		(hasSomeHours || t.isSplit(&layout.Caveat{Product: cell.RestOfStore}, f.productGroup)) {
		return true
	}
	return p.hasCaveat(t.getReportedCaveats(), f.rowKey, f.offset, func(c *layout.Caveat) bool {
		if !c.IsUnconditional && (!f.hasFoldedSales || f.isFootfall) || f.isFootfall && c.Kind != wire.Caveat_NEGATIVE_HOUR {
			return false
		}
		switch c.Kind {
		case wire.Caveat_NEGATIVE_HOURLY_CATEGORY:
			return !f.isRefund && (p.isHourly || f.isCutByHour) && t.isSplit(c, f.productGroup)
		case wire.Caveat_NEGATIVE_DAILY_CATEGORY:
			return !f.isRefund && !p.isHourly && t.isSplit(c, f.productGroup)
		case wire.Caveat_NEGATIVE_HOUR:
			return !f.isRefund && hasSomeHours
		case wire.Caveat_NEGATIVE_REFUND, wire.Caveat_NEGATIVE_REFUND_PAID:
			return f.isRefund && p.Spec.RefundsByReturnDate == (c.Kind == wire.Caveat_NEGATIVE_REFUND_PAID) &&
				(hasSomeHours && c.Product == cell.RestOfStore || t.isSplit(c, f.productGroup))
		}
		return c.Kind == wire.Caveat_OUTDATED_CATALOG && t.isSplit(c, f.productGroup)
	})
}

// hasUnboundedSums reports whether a row may have amounts that no accumulator shows, in any of the query's ranges.
func (t *Table) hasUnboundedSums(key *rowKey) bool {
	mayHaveCaveat := t.getReportedCaveats() != nil || t.hasUnallocatedReplay()
	return mayHaveCaveat && slices.ContainsFunc(t.plan.Ranges, func(days cell.DayRange) bool {
		offset := t.plan.First - days.First
		return t.isUnbounded(figure{rowKey: key, offset: offset}) ||
			t.plan.needsRefunds() && t.isUnbounded(figure{rowKey: key, offset: offset, isRefund: true})
	})
}

// mayOmitUnboundedRows reports whether a row may have amounts that no accumulator shows, although it is not listed.
func (t *Table) mayOmitUnboundedRows() bool {
	if !t.plan.hasProducts && !t.plan.isHourly {
		return false
	}
	if t.hasUnallocatedReplay() {
		return true
	}
	index := t.getReportedCaveats()
	return index != nil && slices.ContainsFunc(index[len(index)-1], func(c layout.Caveat) bool {
		isRefund := c.Kind == wire.Caveat_NEGATIVE_REFUND || c.Kind == wire.Caveat_NEGATIVE_REFUND_PAID
		return c.IsUnconditional && (!isRefund || t.plan.needsRefunds())
	})
}

// mayBeCutByHour reports whether a compared side of r has an open day, or may have the current day of a closed store.
func (b *rowBlock) mayBeCutByHour(r *rowSums, stat statistic, comparison int) bool {
	hasUnpairedHours := b.getPairCount(r, comparison, sums.PairedHours) < b.getPairCount(r, comparison, sums.KnownHours)
	return b.getPairCount(r, comparison, sums.OpenHours) > 0 ||
		b.Spec.ChainTime != 0 && stat >= statisticCurrentTotal && hasUnpairedHours
}

// hasMisplacedSales reports whether a row by product may have sales of another one. No folded row would show that.
func (t *Table) hasMisplacedSales() bool {
	p := t.plan
	if p.dimensions&layout.ProductDimensions == 0 || p.categoryGroups[p.layout.Index.UnknownCategory] == 0 {
		return false // Under a filter without the unknown category, such sales are missing from the total too.
	}
	index := t.getReportedCaveats()
	return index != nil && slices.ContainsFunc(index[len(index)-1], func(c layout.Caveat) bool {
		return c.Kind == wire.Caveat_OUTDATED_CATALOG
	})
}

// hasUnallocatedReplay reports whether the query divides by product or hour a store-day whose replayed sales have none.
func (t *Table) hasUnallocatedReplay() bool {
	return (t.plan.hasProducts || t.plan.isHourly) && t.hasFlagInScope(layout.FlagUnallocatedReplay)
}

// getSideOffset returns the number of days by which the side of a statistic precedes the range.
func (p *Plan) getSideOffset(stat statistic, comparison int) cell.Day {
	if stat == statisticPrevious || stat == statisticPreviousTotal {
		return p.offsets[comparison]
	}
	return 0
}

// hasUnknownAmounts reports whether a side of r sums a store-day with amounts that are withheld, unreceived or
// unverified. Those can have any size and, as coupons and voids, either sign.
func (b *rowBlock) hasUnknownAmounts(r *rowSums, stat statistic, comparison int) bool {
	offset := b.getSideOffset(stat, comparison)
	hasFlag := func(flag layout.DayFlag) bool { return b.table.hasFlag(&r.rowKey, flag, offset) }
	// Of the days that have not arrived in full, a comparison keeps the open ones, and a total one the silent ones too.
	return hasFlag(layout.FlagUnverified) ||
		(stat == statisticValue || b.getPairCount(r, comparison, sums.OpenHours) > 0) && hasFlag(layout.FlagMissing) ||
		stat >= statisticCurrentTotal && hasFlag(layout.FlagSilent)
}

// removeFalseBounds sets to null the bounds of an accumulated measure that a doubt could falsify, and its value where
// the row has no cell.
func (b *rowBlock) removeFalseBounds(results []interval, m measure, stat statistic, comparison int) {
	if !b.Spec.HasBounds || m.describesFolding() {
		return
	}
	s, mayBeUnbounded := getSide(stat, comparison), b.table.mayHaveCaveats()
	isUnbounded := func(r *rowSums) bool {
		return b.table.isUnbounded(figure{
			rowKey: &r.rowKey, isRefund: m == measureRefundCents || m == measureRefundUnits,
			isFootfall: m == measureFootfall && !r.isCategory,
			offset:     b.getSideOffset(stat, comparison), isCompared: s != sideAll,
			isCutByHour:    s != sideAll && b.mayBeCutByHour(r, stat, comparison),
			hasFoldedSales: r.hidden[b.sideOffsets[s]+b.positions[measureSales]] != 0,
		})
	}
	for index := range results {
		r, result := &b.rows[index], &results[index]
		if !b.needsBounds && !b.isEmpty(r, m, s) {
			continue
		}
		if r.testedSides>>s&1 == 0 && b.hasUnknownAmounts(r, stat, comparison) {
			r.unknownSides |= 1 << s
		}
		r.testedSides |= 1 << s
		switch {
		case r.unknownSides>>s&1 == 0 && (!mayBeUnbounded || !isUnbounded(r)):
		case b.isEmpty(r, m, s):
			*result = nullInterval
		default:
			result.low, result.high = model.Null, model.Null
		}
	}
}

// mayHaveCaveats is false if isUnbounded is false for every figure.
func (t *Table) mayHaveCaveats() bool {
	return t.getReportedCaveats() != nil || t.hasFlagInScope(layout.FlagUnallocatedReplay)
}
