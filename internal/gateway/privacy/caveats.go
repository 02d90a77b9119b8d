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
}

// DatedCaveat is a Caveat of one day.
type DatedCaveat struct {
	Caveat
	Day cell.Day
}

// caveatSet notes the folded cells with a negative part, which would otherwise give queries false bounds. It names
// only cells that are released, and no category or amount.
type caveatSet map[DatedCaveat]bool

func isNegative(amount basket.Amount) bool { return amount.Cents < 0 || amount.Units < 0 }

// addIfMixed adds a caveat of the cell with key if lines, which enter it, have a negative sum under one group key.
func addIfMixed[K comparable](
	s caveatSet, kind wire.Caveat_Kind, key cell.Key, lines []foldedLine, getGroup func(*foldedLine) K,
) {
	if !slices.ContainsFunc(lines, func(l foldedLine) bool { return isNegative(l.Amount) }) {
		return
	}
	sums, totalCents := map[K]basket.Amount{}, int64(0)
	for index := range lines {
		group := getGroup(&lines[index])
		sums[group], totalCents = sums[group].Add(lines[index].Amount), totalCents+lines[index].Cents
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(sums)), isNegative) {
		s[DatedCaveat{Caveat{kind, key.Product, totalCents <= 0}, key.Day}] = true
	}
}

// addUnconditional adds a caveat of each of kinds.
func (s caveatSet) addUnconditional(day cell.Day, product cell.Product, kinds ...wire.Caveat_Kind) {
	for _, kind := range kinds {
		s[DatedCaveat{Caveat{kind, product, true}, day}] = true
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

// addRows adds the daily caveats of rows that no breakdown refines.
func (s caveatSet) addRows(rows ...foldedRow) {
	for _, row := range rows {
		addIfMixed(s, wire.Caveat_NEGATIVE_DAILY_CATEGORY, row.key, row.lines,
			func(l *foldedLine) cell.Product { return l.product })
	}
}

// addPartCaveats adds those caveats of a released part that no later breakdown can end.
func (r *run) addPartCaveats(p *part) {
	var hasNegativeLine bool
	for _, i := range p.items {
		switch isMixed := i.entry.hidesNegativeLine; {
		case i.entry.isReturn && (isMixed || isNegative(i.line.Amount)):
			r.addRefundCaveats(p.key, i.entry.day)
		case isMixed:
			r.caveats.addUnknownSigns(p.key.Day)
		default:
			hasNegativeLine = hasNegativeLine || isNegative(i.line.Amount)
		}
	}
	if !hasNegativeLine || r.isCategory(p.key.Product) {
		return
	}
	lines := r.newFoldedRow(p).lines
	addIfMixed(r.caveats, wire.Caveat_NEGATIVE_HOURLY_CATEGORY, p.key, lines,
		func(l *foldedLine) [2]int { return [2]int{int(l.slot), int(l.product)} })
	if p.key.Slot == cell.NoSlot {
		addIfMixed(r.caveats, wire.Caveat_NEGATIVE_HOUR, p.key, lines, func(l *foldedLine) cell.Slot { return l.slot })
	}
}

// addBreakdownCaveats adds the daily caveats of rows, which t has broken down: those of its folded columns, and of the
// rows that it has removed.
func (r *run) addBreakdownCaveats(t *table, rows []foldedRow) {
	isInTable := map[int32]bool{}
	for product, lines := range t.groupLines(getColumn) {
		column := foldedRow{key: cell.Key{Day: rows[0].key.Day, Product: cell.Product(product)}}
		for _, l := range lines {
			isInTable[l.row] = true
			if !r.isCategory(l.column) {
				column.lines = append(column.lines, foldedLine{product: l.category, Amount: l.Amount})
			}
		}
		r.caveats.addRows(column)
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
