package sums

import (
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// addStoredDays adds the base's rows of stores[index] for each of days. The period starts at day firstDay of the
// source.
func (r *Reader) addStoredDays(stores *[PeriodDays]Bitmap, days daySet, firstDay cell.Day, sign int64) {
	b, c := r.base, r.newCover()
	// setWeights holds the factor of each set's row of each day. They are read together at the end.
	var setWeights [1 + MaxClasses][PeriodDays]int8
	addCover := func(days daySet, lane int, weight int8) {
		for sets := c.sets; sets != 0; sets &= sets - 1 {
			for remaining := days; remaining != 0; remaining &= remaining - 1 {
				setWeights[bits.TrailingZeros8(sets)][remaining.getFirst()] += weight
			}
		}
		var buffer [PeriodDays]signedTable
		r.addStoreRows(b.appendTables(buffer[:0], days, sign*int64(weight)), &c, lane)
	}
	// usual has the stores that most days select. They are read from the period's total, and each day adds its difference.
	usual, difference := r.bitmaps.allocate(), r.bitmaps.allocate()
	first, last := days.getFirst(), bits.Len16(uint16(days))-1
	if days.count() > 2 {
		x, y, z := stores[first], stores[(days>>((first+last)/2)).getFirst()+(first+last)/2], stores[last]
		for word := range usual {
			usual[word] = x[word]&y[word] | y[word]&z[word] | x[word]&z[word]
		}
	}
	hasUsual := !usual.isEmpty()
	if hasUsual {
		r.coverStores(&c, r.period.classes, usual, b.Stores)
		hasUsual = r.axis != ByDay || c.added.isEmpty() && c.subtracted.isEmpty()
		if hasUsual {
			addCover(days, 0, 1)
		} else {
			clear(usual) // Single stores go to another lane on each day.
		}
	}
	for remaining := days; remaining != 0; remaining &= remaining - 1 {
		index := remaining.getFirst()
		if hasUsual && slices.Equal(stores[index], usual) {
			continue
		}
		lane := r.getDayLane(firstDay + cell.Day(index))
		if !difference.setDifference(stores[index], usual).isEmpty() {
			r.coverStores(&c, r.period.classes, difference, b.DayStores[index])
			addCover(1<<index, lane, 1)
		}
		if hasUsual && !difference.setDifference(usual, stores[index]).isEmpty() {
			r.coverStores(&c, r.period.classes, difference, b.DayStores[index])
			addCover(1<<index, lane, -1)
		}
	}
	for set := range b.countSets() {
		for weights := &setWeights[set]; *weights != [PeriodDays]int8{}; {
			added, subtracted := takeWeights(weights)
			r.addSetDays(set, added, subtracted, firstDay, sign)
		}
	}
}

// takeWeights moves each weight one step toward zero, and returns the days of the positive and the negative ones.
func takeWeights(weights *[PeriodDays]int8) (positive, negative daySet) {
	for index, weight := range weights {
		if weight > 0 {
			weights[index], positive = weight-1, positive|1<<index
		} else if weight < 0 {
			weights[index], negative = weight+1, negative|1<<index
		}
	}
	return positive, negative
}

// addSetDays adds and subtracts days of one set, from its rows or from its series, whichever reads fewer pages.
func (r *Reader) addSetDays(set int, added, subtracted daySet, firstDay cell.Day, sign int64) {
	b, width := r.base, r.columns.Width
	plan := r.getPlan(b.Columns)
	var buffer [PeriodDays]signedTable
	tables := b.appendTables(b.appendTables(buffer[:0], added, sign), subtracted, -sign)
	if r.axis == ByDay {
		tables = buffer[:(added | subtracted).count()]
	}
	switch {
	case len(tables)*len(plan.pages) > len(plan.terms):
		lanes := laneTargets{uint64(added), uint64(subtracted), r.getDayLane(firstDay) * width, r.getDayLane(1) * width, nil}
		r.addColumns(&b.pages, []signedPage{{b.SeriesPage + set*b.Columns.getCount(), sign}}, plan, &lanes)
	case r.axis == ByDay:
		for days := added | subtracted; days != 0; days &= days - 1 {
			index := days.getFirst()
			firstIndex := (int(firstDay) + index) * width
			r.queueRow(&b.pages, b.getRowPage(b.Tables[index], set), plan, firstIndex, sign*int64(1-2*int(subtracted>>index&1)))
		}
	default:
		for _, t := range tables {
			r.queueRow(&b.pages, b.getRowPage(t.table, set), plan, 0, t.sign)
		}
	}
}

// appendTables appends the fewest tables that sum to days, which are stored.
func (b *base) appendTables(tables []signedTable, days daySet, sign int64) []signedTable {
	if others := b.StoredDays &^ days; others.count()+1 < days.count() {
		tables, days, sign = append(tables, signedTable{b.Total, sign}), others, -sign
	}
	for ; days != 0; days &= days - 1 {
		tables = append(tables, signedTable{b.Tables[days.getFirst()], sign})
	}
	return tables
}

// addOverlayDay adds the changes of stores' whole day.
func (r *Reader) addOverlayDay(overlay *overlayDay, stores Bitmap, lane int, sign int64) {
	if stores.isEmpty() {
		return
	}
	if live := overlay.live; live != nil {
		defer r.bitmaps.restore(r.bitmaps.size)
		c := r.newCover()
		r.coverStores(&c, r.period.classes, stores, live.stores)
		r.addLiveSets(live.sets[wholeDay], c.sets, lane, sign)
		for store := range c.added.IterateStores {
			r.addLiveRow(live.storeRows[store], r.getFirstIndex(lane, store), sign)
		}
		for store := range c.subtracted.IterateStores {
			r.addLiveRow(live.storeRows[store], r.getFirstIndex(lane, store), -sign)
		}
	}
	if r.output.set&refundMeasures == 0 || len(overlay.corrections) == 0 {
		return
	}
	targets := r.columns.getTargets()
	for position := range overlay.corrections {
		if c := &overlay.corrections[position]; stores.Contains(int(c.store)) && targets.find(c).isRead {
			r.addCorrection(c, targets.find(c), lane, sign)
		}
	}
}

// addLiveSets adds the sets of a cover. The whole shard is the sum of all of rows.
func (r *Reader) addLiveSets(rows []*liveRow, sets uint8, lane int, sign int64) {
	for set, row := range rows {
		if row != nil && (sets|sets>>set)&1 != 0 {
			r.addLiveRow(row, lane*r.columns.Width, sign)
		}
	}
}

func (r *Reader) addLiveRow(row *liveRow, firstIndex int, sign int64) {
	r.queueRow(&row.pages, 0, r.getPlan(row.columns), firstIndex, sign)
}

func (r *Reader) addCorrection(c *correction, target *productTarget, lane int, sign int64) {
	firstIndex := r.getFirstIndex(lane, int(c.store))
	cents, units := r.output.Sums[cell.RefundCents], r.output.Sums[cell.RefundUnits]
	for _, index := range &target.indexes {
		if index >= 0 && cents != nil {
			cents[firstIndex+int(index)] += sign * int64(c.refundCents)
		}
		if index >= 0 && units != nil {
			units[firstIndex+int(index)] += sign * int64(c.refundUnits)
		}
	}
}
