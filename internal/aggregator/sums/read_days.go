package sums

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// addDays adds stores[index] for each day from first to last of the period. The first of them is day firstDay of the
// source.
func (r *Reader) addDays(stores *[PeriodDays]Bitmap, first, last int, firstDay cell.Day, sign int64) {
	b, c := r.base, r.newCover()
	// usual has the stores that most days select. They are read from the period's total, and each day adds its difference.
	usual, difference := r.bitmaps.allocate(), r.bitmaps.allocate()
	if r.axis != ByDay && last-first >= 2 {
		x, y, z := stores[first], stores[(first+last)/2], stores[last]
		for word := range usual {
			usual[word] = x[word]&y[word] | y[word]&z[word] | x[word]&z[word]
		}
	}
	hasUsual := !usual.isEmpty()
	if hasUsual {
		var buffer [PeriodDays]signedTable
		r.coverStores(&c, usual, b.Stores)
		r.addTables(b.appendRangeTables(buffer[:0], first, last, sign), &c, 0)
	}
	for index := first; index <= last; index++ {
		lane := r.getDayLane(firstDay + cell.Day(index-first))
		if !difference.setDifference(stores[index], usual).isEmpty() {
			r.coverStores(&c, difference, b.Occupied[index].Stores)
			r.addTables([]signedTable{{b.Tables[index], sign}}, &c, lane)
		}
		if hasUsual && !difference.setDifference(usual, stores[index]).isEmpty() {
			r.coverStores(&c, difference, b.Occupied[index].Stores)
			r.addTables([]signedTable{{b.Tables[index], -sign}}, &c, lane)
		}
		overlay := &r.period.days[index]
		if overlay.live == nil && len(overlay.corrections) == 0 || stores[index].isEmpty() {
			continue
		}
		if overlay.live != nil {
			r.coverStores(&c, stores[index], overlay.live.occupied.Stores)
			r.addLiveDay(overlay.live, &c, lane, sign)
		}
		for position := 0; position < len(overlay.corrections) && r.output.set&refundMeasures != 0; position++ {
			if entry := &overlay.corrections[position]; stores[index].Contains(int(entry.store)) {
				r.addCorrection(entry, lane, sign)
			}
		}
	}
}

// appendRangeTables appends the fewest tables that sum to the days from first to last.
func (b *base) appendRangeTables(tables []signedTable, first, last int, sign int64) []signedTable {
	days := daySet(1<<(last+1)-1<<first) & b.StoredDays
	if others := b.StoredDays &^ days; bits.OnesCount16(uint16(others))+1 < bits.OnesCount16(uint16(days)) {
		tables, days, sign = append(tables, signedTable{b.Total, sign}), others, -sign
	}
	for ; days != 0; days &= days - 1 {
		tables = append(tables, signedTable{b.Tables[bits.TrailingZeros16(uint16(days))], sign})
	}
	return tables
}

func (r *Reader) addLiveDay(live *liveDay, c *cover, lane int, sign int64) {
	r.addLiveSets(live.sets[wholeDay], c.sets, lane, sign)
	for store := range c.added.IterateStores {
		r.addLiveRow(live.stores[store], r.getFirstIndex(lane, store), sign)
	}
	for store := range c.subtracted.IterateStores {
		r.addLiveRow(live.stores[store], r.getFirstIndex(lane, store), -sign)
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

func (r *Reader) addCorrection(c *correction, lane int, sign int64) {
	list, firstIndex := r.columns, r.getFirstIndex(lane, int(c.store))
	cents, units := r.output.Sums[cell.RefundCents], r.output.Sums[cell.RefundUnits]
	indexes := [3]int{list.GetIndex(RefundsPaid), -1, -1}
	if product := list.all.getProduct(int(c.product)); int(c.slot) != block.RefundsPaidSlot {
		indexes = [3]int{list.GetIndex(AllProducts), list.findDepartmentIndex(product), list.GetIndex(product.Own)}
	}
	for _, index := range indexes {
		if index >= 0 && cents != nil {
			cents[firstIndex+index] += sign * int64(c.refundCents)
		}
		if index >= 0 && units != nil {
			units[firstIndex+index] += sign * int64(c.refundUnits)
		}
	}
}
