package privacy

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/wire"
)

// Caveat is a wire.Caveat without its days.
type Caveat struct {
	Kind            wire.Caveat_Kind `json:"kind"`
	Product         cell.Product     `json:"product"`
	IsUnconditional bool             `json:"is_unconditional,omitempty"`
	CompleteMembers uint64           `json:"complete_members,omitempty"`
}

// DatedCaveat is a Caveat of one day.
type DatedCaveat struct {
	Caveat
	Day cell.Day
}

// caveatSet notes the folded cells whose negative parts would give queries false bounds: categories beyond
// cell.GetNegativeLimit, or any hour. It names
// only cells that are released, and no category or amount.
type caveatSet map[DatedCaveat]bool

func isNegative(amount basket.Amount) bool { return amount.Cents < 0 || amount.Units < 0 }

// signedSum is a total of parts, and the total of the negative ones, negated.
type signedSum struct{ total, negative basket.Amount }

func (s signedSum) addPart(part basket.Amount) signedSum {
	negative := basket.Amount{Cents: min(part.Cents, 0), Units: min(part.Units, 0)}
	return signedSum{s.total.Add(part), s.negative.Subtract(negative)}
}

// exceedsLimit reports whether a set of the parts can lie outside the bounds that queries give a set of categories.
func (s signedSum) exceedsLimit() bool {
	return s.negative.Cents > cell.GetNegativeLimit(s.total.Cents) ||
		s.negative.Units > cell.GetNegativeLimit(s.total.Units)
}

// sumParts sums lines, of which those with the same key are one part.
func sumParts[K comparable](lines []foldedLine, getKey func(index int) K) (sum signedSum) {
	if !slices.ContainsFunc(lines, func(l foldedLine) bool { return isNegative(l.Amount) }) {
		return sum // No caller needs the total then.
	}
	parts := map[K]basket.Amount{}
	for index := range lines {
		key := getKey(index)
		parts[key] = parts[key].Add(lines[index].Amount)
	}
	for _, part := range parts {
		sum = sum.addPart(part)
	}
	return sum
}

// addSum adds a caveat of the cell with key, which sum enters.
func (s caveatSet) addSum(kind wire.Caveat_Kind, key cell.Key, sum signedSum) {
	s[DatedCaveat{Caveat{Kind: kind, Product: key.Product, IsUnconditional: sum.total.Cents <= 0}, key.Day}] = true
}

// addUnconditional adds a caveat of each of kinds.
func (s caveatSet) addUnconditional(day cell.Day, product cell.Product, kinds ...wire.Caveat_Kind) {
	for _, kind := range kinds {
		s[DatedCaveat{Caveat{Kind: kind, Product: product, IsUnconditional: true}, day}] = true
	}
}

// addUnknownSigns notes that the day cell has a negative part of any category and hour.
func (s caveatSet) addUnknownSigns(day cell.Day) {
	s.addUnconditional(day, cell.RestOfStore,
		wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY, wire.Caveat_NEGATIVE_HOUR)
}

// addRefundCaveats notes a negative refund in the cell with key, which was paid on paidDay.
func (r *run) addRefundCaveats(key cell.Key, paidDay cell.Day) {
	if key.Slot == cell.NoSlot {
		key.Product = cell.RestOfStore // The refund of a breakdown's column is in the day cell too.
	}
	if !r.isCategory(key.Product) {
		r.caveats.addUnconditional(key.Day, key.Product, wire.Caveat_NEGATIVE_REFUND)
	}
	r.caveats.addUnconditional(paidDay, cell.RestOfStore, wire.Caveat_NEGATIVE_REFUND_PAID)
}

// copyPaidRefundCaveat gives bookedDay, which books refunds paid on paidDay, the caveat of those refunds.
func (r *run) copyPaidRefundCaveat(paidDay, bookedDay cell.Day) {
	caveat := Caveat{Kind: wire.Caveat_NEGATIVE_REFUND_PAID, Product: cell.RestOfStore, IsUnconditional: true}
	if r.caveats[DatedCaveat{caveat, paidDay}] || containsDay(r.NegativeRefundDays, paidDay) {
		r.caveats[DatedCaveat{caveat, bookedDay}] = true
	}
}

func containsDay(ranges []cell.DayRange, day cell.Day) bool {
	return slices.ContainsFunc(ranges, func(days cell.DayRange) bool { return days.Contains(day) })
}

// addBatchCaveats adds the caveats of linked refunds. A refund and its reversal in one cell cancel out. A total hides
// its categories, so it gets a caveat on any day that is known to have negative sales, whatever its own lines are.
func (r *run) addBatchCaveats(batch []linkedRefund) {
	type sumKey struct {
		cell       cell.Key
		paid, sold hour
		category   cell.Product
	}
	sums, isKnownNegative := map[sumKey]basket.Amount{}, map[cell.Day]bool{}
	for _, refund := range batch {
		key := sumKey{refund.key, refund.paid, refund.sold, refund.product}
		sums[key] = sums[key].Add(refund.Amount)
		if _, found := isKnownNegative[refund.key.Day]; !found && refund.isTotalOnly {
			isKnownNegative[refund.key.Day] = r.hasKnownNegativeSales(refund.key.Day)
		}
		if refund.isTotalOnly && isKnownNegative[refund.key.Day] {
			r.addRefundCaveats(refund.key, refund.paid.day)
		}
	}
	hours := map[sumKey]signedSum{}
	for key, sum := range sums {
		key.category = cell.RestOfStore
		hours[key] = hours[key].addPart(sum)
	}
	for key, sum := range hours {
		if sum.exceedsLimit() { // So does any negative total.
			r.addRefundCaveats(key.cell, key.paid.day)
		}
	}
}

// hasKnownNegativeSales reports whether a released cell or caveat of day shows negative sales.
func (r *run) hasKnownNegativeSales(day cell.Day) bool {
	for c := range r.cells.iterateCells(day) {
		if c.View != cell.ViewBreakdownOut && !c.View.IsWeekly() && isNegative(basket.GetSales(c.Values)) {
			return true
		}
	}
	for caveat := range r.caveats {
		if caveat.Day == day && caveat.Kind == wire.Caveat_NEGATIVE_HOURLY_CATEGORY {
			return true
		}
	}
	return containsDay(r.NegativeDays, day)
}

// addRows adds the daily caveats of rows that no breakdown refines.
func (s caveatSet) addRows(rows ...foldedRow) {
	for _, row := range rows {
		if sum := sumParts(row.lines, func(index int) cell.Product { return row.lines[index].product }); sum.exceedsLimit() {
			s.addSum(wire.Caveat_NEGATIVE_DAILY_CATEGORY, row.key, sum)
		}
	}
}

// hourlyCategory is the finest sum that a query can select.
type hourlyCategory struct {
	hour
	category cell.Product
}

// addPartCaveats adds those caveats of a released part that no later breakdown can end. An unlinked return and its
// reversal in one part cancel out.
func (r *run) addPartCaveats(p *lineGroup) {
	var hasNegativeLine bool
	refunds := map[hourlyCategory]basket.Amount{}
	for _, i := range p.items {
		switch isMixed := i.entry.hidesSigns; {
		case i.entry.isReturn && isMixed:
			r.addRefundCaveats(p.key, i.entry.day)
		case i.entry.isReturn:
			key := hourlyCategory{i.entry.hour, i.line.product}
			refunds[key] = refunds[key].Add(i.line.Amount)
		case isMixed:
			r.caveats.addUnknownSigns(p.key.Day)
		default:
			hasNegativeLine = hasNegativeLine || isNegative(i.line.Amount)
		}
	}
	for key, sum := range refunds {
		if isNegative(sum) {
			r.addRefundCaveats(p.key, key.day)
		}
	}
	if !hasNegativeLine || r.isCategory(p.key.Product) {
		return
	}
	// The hours come from the entries: a posted line has no slot in its row, and would offset those of other hours.
	lines, getHour := r.newFoldedRow(p).lines, func(index int) hour { return p.items[index].entry.hour }
	getCategory := func(index int) hourlyCategory { return hourlyCategory{getHour(index), lines[index].product} }
	if sum := sumParts(lines, getCategory); sum.exceedsLimit() {
		r.caveats.addSum(wire.Caveat_NEGATIVE_HOURLY_CATEGORY, p.key, sum)
	}
	if sum := sumParts(lines, getHour); p.key.Slot == cell.NoSlot && !sum.negative.IsZero() {
		r.caveats.addSum(wire.Caveat_NEGATIVE_HOUR, p.key, sum)
	}
}

// newColumnRow returns the amounts and categories of lines, the column of product on day, as a row.
func newColumnRow(day cell.Day, product cell.Product, lines []*tableLine) foldedRow {
	row := foldedRow{key: cell.Key{Day: day, Product: product}}
	for _, l := range lines {
		row.lines = append(row.lines, foldedLine{product: l.category, Amount: l.Amount})
	}
	return row
}

// addBreakdownCaveats adds the daily caveats of rows, which t has broken down: those of its folded columns, and of the
// rows that it has removed.
func (r *run) addBreakdownCaveats(t *table, rows []foldedRow) {
	isInTable, columns := map[int32]bool{}, t.groupLines(getColumn)
	for product, lines := range columns {
		for _, l := range lines {
			isInTable[l.row] = true
		}
		if r.isCategory(cell.Product(product)) {
			continue
		}
		column := newColumnRow(rows[0].key.Day, cell.Product(product), lines)
		// Queries can subtract only the column's cents from a complete member's bounds, so negative units still count.
		added, unitCount := caveatSet{}, int64(0)
		for _, l := range column.lines {
			unitCount += l.Units
		}
		added.addRows(column)
		for caveat := range added {
			for position, member := range r.catalog.Products[product].Members {
				if len(columns[member]) > 0 && unitCount >= 0 {
					caveat.CompleteMembers |= 1 << position // A shift beyond the width gives 0.
				}
			}
			r.caveats[caveat] = true
		}
	}
	for index, row := range rows {
		if !isInTable[int32(index)] {
			r.caveats.addRows(row)
		}
	}
}

// ListOpenCaveats returns the daily caveats of the open days. Breakdowns will replace them, so no Release has them.
func (b *Buffer) ListOpenCaveats() []DatedCaveat {
	caveats := caveatSet{}
	caveats.addRows(b.foldedRows...)
	return slices.Collect(maps.Keys(caveats))
}
