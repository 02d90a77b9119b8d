package sums

import (
	"encoding/binary"
	"errors"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// spanDays balances the two parts of a read of single stores by product and hour of day: a month is about four spans
// and four single days.
const spanDays = 8

// hourSpan locates blocks, in the format of storage, each of which sums the hourly cells of several days.
type hourSpan struct {
	// Days is empty if the base has no such blocks.
	Days daySet
	// FirstPage is the entry of hoursSection that has the first store's block. The whole shard's follows the last.
	FirstPage int32
}

// hourSums accumulates blocks by product and slot.
type hourSums struct {
	grid   block.Grid
	totals block.Sums
}

func (h *hourSums) reset(measures block.MeasureSet) {
	h.grid.WholeDay = block.Values{}
	for _, sums := range [...]*block.Sums{&h.totals, &h.grid.Hours, &h.grid.RepeatedHours} {
		resetSums(sums, measures)
	}
}

func (h *hourSums) addBlock(input *block.Block) error {
	return errors.Join(input.AddCells(&h.grid), input.AddSlotTotals(&h.totals))
}

// addSpans encodes the spans of the period from first. They leave out the shard's last day, whose changes would make
// them useless.
func (b *builder) addSpans(first cell.Day) (err error) {
	h, encoder := b.header, &b.encoders[hoursSection]
	_, lastDay := b.cells.GetDayRange()
	for position := range h.Spans {
		days := h.StoredDays &^ h.ExpiredDays & ((1<<spanDays - 1) << (position * spanDays))
		days &= 1<<max(lastDay-first, 0) - 1
		if !h.HasClassHours || days.count() <= spanCost {
			continue
		}
		h.Spans[position] = hourSpan{days, b.countPages(hoursSection)}
		b.shardHours.reset(block.AllMeasures)
		for store := 0; store < h.StoreCount && err == nil; store++ {
			b.spanHours.reset(block.AllMeasures &^ (1 << cell.Shoppers))
			for remaining := days; remaining != 0 && err == nil; remaining &= remaining - 1 {
				err = b.cells.VisitBlocks(store, first+cell.Day(remaining.getFirst()), b.spanHours.addBlock)
			}
			encoded, parseError := block.Parse(encoder.addBlock(&b.codec, &b.spanHours))
			err = errors.Join(err, parseError, b.shardHours.addBlock(&encoded))
		}
		encoder.addBlock(&b.codec, &b.shardHours)
	}
	return err
}

// addBlock appends and returns the block of sums. A block starts with a checksum that covers all of it, so the entry's
// own checksum covers only that one.
func (e *pageEncoder) addBlock(codec *block.Codec, sums *hourSums) []byte {
	start := len(e.data)
	e.data = codec.EncodeGrid(binary.LittleEndian.AppendUint32(e.data, 0), &sums.grid, &sums.totals)
	encoded := e.data[start+checksumSize:]
	e.finishPage(start, encoded[:min(len(encoded), checksumSize)])
	return encoded
}

func (a *pageArray) parseBlock(index int, buffer *block.CopyBuffer) (block.Block, error) {
	data := a.findEntry(index, len(a.data))
	if data == nil || !a.hasChecksum(data[:min(len(data), 2*checksumSize)], index) {
		return block.Block{}, block.ErrCorrupt
	}
	buffer.Reset()
	return block.ParseVolatile(data[checksumSize:], buffer)
}

// spanCost is the time of reading a store's span, in single days.
const spanCost = 2

// isShorterThan reports whether the span minus its other days is faster to read than its part of days.
func (s hourSpan) isShorterThan(days daySet) bool {
	return (s.Days&^days).count()+spanCost < (s.Days & days).count()
}

// addSpans adds all cells of those of days for which a span saves time, to the lanes of BySlot. It returns the others.
func (r *Reader) addSpans(days daySet, sign int64) daySet {
	addDays := func(days daySet, stores Bitmap, sign int64) {
		for ; days != 0; days &= days - 1 {
			r.addSlots(days.getFirst(), []slotStores{{block.AllSlots, stores}}, 0, sign)
		}
	}
	for _, span := range r.base.Spans {
		if !span.isShorterThan(days) {
			continue
		}
		// The overlay has no sums of single stores by slot, so those with live changes are read day by day.
		changed, hasExpiredStores := r.bitmaps.allocate(), false
		for remaining := span.Days; remaining != 0; remaining &= remaining - 1 {
			hasExpiredStores = hasExpiredStores || r.hasExpiredStores(r.period.first+cell.Day(remaining.getFirst()))
			if live := r.period.days[remaining.getFirst()].live; live != nil {
				changed.addAll(live.stores)
			}
		}
		stores, c := r.bitmaps.allocate().setDifference(r.stores, changed), r.newCover()
		c.findCover(r.period.classes, r.stores, r.base.Stores)
		dailyCost := (1 + c.added.Count() + c.subtracted.Count()) * (span.Days & days).count()
		c.findCover(nil, stores, r.base.Stores)
		cost := (1+c.added.Count()+c.subtracted.Count())*((span.Days&^days).count()+spanCost) +
			changed.setIntersection(changed, r.stores).Count()*(span.Days&days).count()
		if hasExpiredStores || cost >= dailyCost {
			continue
		}
		addDays(span.Days&days, changed, sign)
		addDays(span.Days&^days, stores, -sign)
		for remaining := span.Days; remaining != 0; remaining &= remaining - 1 {
			r.addCorrections(r.period.days[remaining.getFirst()].corrections, slotStores{block.AllSlots, stores}, 0, sign)
		}
		if c.sets != 0 {
			r.addSpanBlocks(int(span.FirstPage)+r.base.StoreCount, Bitmap{1}, sign)
		}
		r.addSpanBlocks(int(span.FirstPage), c.added, sign)
		r.addSpanBlocks(int(span.FirstPage), c.subtracted, -sign)
		days &^= span.Days
	}
	return days
}

func (r *Reader) addSpanBlocks(firstPage int, stores Bitmap, sign int64) {
	pages := &r.base.sections[hoursSection]
	if pages.mayBeUncached() {
		r.loadEntries(func(yield func(entryLocation) bool) {
			stores.IterateStores(func(store int) bool { return yield(entryLocation{pages, r.period, firstPage + store}) })
		})
	}
	for store := range stores.IterateStores {
		if r.err != nil {
			return
		}
		r.touched = r.period
		input, err := pages.parseBlock(firstPage+store, &r.cells.blockCopy)
		if err != nil || r.joinCellScan(cellRead{0, tableSlots, sign}, 0).addBlock(&input) != nil {
			r.err = r.shard.reportDamage(r.period)
		}
	}
}
