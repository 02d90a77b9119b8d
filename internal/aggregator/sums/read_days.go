package sums

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// addStoredDays adds the base's rows of stores[index] for each of days. The period starts at day firstDay of the
// source. It leaves those single stores that x, which may be nil, has in the lanes that are added and subtracted.
func (r *Reader) addStoredDays(
	stores *[PeriodDays]Bitmap, days daySet, firstDay cell.Day, sign int64, x *exceptionIndex, lanes *[2]exceptionLanes,
) {
	b := r.base
	// The sets' days are collected by side, and read together at the end.
	var setDays [2][1 + MaxClasses]daySet
	c, difference := r.newCover(), r.bitmaps.allocate()
	usual := r.findUsualStores(stores, days)
	r.addStoresOnDays(usual, days, firstDay, sign)
	for ; days != 0; days &= days - 1 {
		index := days.getFirst()
		for side, operands := range [...][2]Bitmap{{stores[index], usual}, {usual, stores[index]}} {
			if difference.setDifference(operands[0], operands[1]).isEmpty() {
				continue
			}
			r.coverStores(&c, r.period.classes, difference, b.DayStores[index])
			for sets := c.sets; sets != 0; sets &= sets - 1 {
				setDays[side][bits.TrailingZeros8(sets)] |= 1 << index
			}
			if x != nil && side == 0 { // The other side could name a lane a second time.
				x.takeStores(lanes, index, &c)
			}
			tables := [...]signedTable{{b.Tables[index], sign * int64(1-2*side), r.period, b}}
			r.queueStoreRows(tables[:], &c, r.getDayLane(firstDay+cell.Day(index)))
		}
	}
	for set := range b.countSets() {
		added, subtracted := setDays[0][set], setDays[1][set]
		r.addSetDays(set, added&^subtracted, subtracted&^added, firstDay, sign)
	}
}

// findUsualStores returns the stores that most of days select. Reading those from the period's total leaves each day
// only its difference. Under ByDay each day has its own lane, so that would save nothing.
func (r *Reader) findUsualStores(stores *[PeriodDays]Bitmap, days daySet) Bitmap {
	usual := r.bitmaps.allocate()
	if days.count() > 2 && r.axis != ByDay {
		first, last := days.getFirst(), bits.Len16(uint16(days))-1
		x, y, z := stores[first], stores[(days>>((first+last)/2)).getFirst()+(first+last)/2], stores[last]
		for word := range usual {
			usual[word] = x[word]&y[word] | y[word]&z[word] | x[word]&z[word]
		}
	}
	return usual
}

// addStoresOnDays adds the base's rows of the same stores on each of days.
func (r *Reader) addStoresOnDays(stores Bitmap, days daySet, firstDay cell.Day, sign int64) {
	if days == 0 || stores.isEmpty() {
		return
	}
	b, c := r.base, r.newCover()
	r.coverStores(&c, r.period.classes, stores, b.Stores)
	for sets := c.sets; sets != 0; sets &= sets - 1 {
		r.addSetDays(bits.TrailingZeros8(sets), days, 0, firstDay, sign)
	}
	for c.hasSingleStores() && days != 0 {
		laneDays := days
		if r.axis == ByDay {
			laneDays &= -laneDays
		}
		r.tables = r.appendTables(r.tables[:0], laneDays, sign)
		r.queueStoreRows(r.tables, &c, r.getDayLane(firstDay+cell.Day(days.getFirst())))
		days &^= laneDays
	}
}

// addSetDays adds and subtracts days of one set, from its rows or from its series, whichever reads fewer pages.
func (r *Reader) addSetDays(set int, added, subtracted daySet, firstDay cell.Day, sign int64) {
	if added|subtracted == 0 {
		return
	}
	b, width := r.base, r.columns.Width
	plan, rowCount := r.getPlan(b.Columns), (added | subtracted).count()
	if r.axis != ByDay {
		r.tables = r.appendTables(r.appendTables(r.tables[:0], added, sign), subtracted, -sign)
		rowCount = len(r.tables)
	}
	switch {
	case rowCount*len(plan.pages) > len(plan.terms):
		first, stride := r.getDayLane(firstDay)*width, r.getDayLane(1)*width
		lanes := laneTargets{uint64(added), uint64(subtracted), first, stride, ascendingPositions}
		r.queueColumns(b.getMainPages(), []signedPage{{b.SeriesPage + set*b.Columns.GetCount(), sign}}, plan, &lanes)
	case r.axis == ByDay:
		for days := added | subtracted; days != 0; days &= days - 1 {
			index := days.getFirst()
			firstIndex, daySign := (int(firstDay)+index)*width, sign*int64(1-2*int(subtracted>>index&1))
			r.queueRow(b.getMainPages(), b.getSetPage(b.Tables[index], set), plan, firstIndex, daySign)
		}
	default:
		for _, t := range r.tables {
			r.queueRow(b.getMainPages(), b.getSetPage(t.table, set), plan, 0, t.sign)
		}
	}
}

// appendTables appends the fewest tables of r.base that sum to days, which are stored.
func (r *Reader) appendTables(tables []signedTable, days daySet, sign int64) []signedTable {
	b := r.base
	if others := b.StoredDays &^ days; others.count()+1 < days.count() {
		tables, days, sign = append(tables, signedTable{b.Total, sign, r.period, b}), others, -sign
	}
	for ; days != 0; days &= days - 1 {
		tables = append(tables, signedTable{b.Tables[days.getFirst()], sign, r.period, b})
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
		r.addLiveStores(live, c.added, lane, sign)
		r.addLiveStores(live, c.subtracted, lane, -sign)
	}
	r.addCorrections(overlay.corrections, slotStores{block.AllSlots, stores}, lane, sign)
}
