package image

import (
	"errors"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// ErrNoHours means that a read needs hours that the image does not have. Its output is then invalid.
var ErrNoHours = errors.New("the store image lacks the hours of a store-day")

// Shard is the image of one shard at one cut, under one schema.
type Shard struct {
	*sums.PairingState
	// Days contains the days with cells.
	Days cell.DayRange
	// FirstHourlyDay follows the last day on which a replica is known to have expired hours.
	FirstHourlyDay cell.Day
	sums           *shardSums
	version        *version
}

// read is one call of Shard.AddSums.
type read struct {
	*shardSums
	source sums.Source
	// shift is the distance from the days that are read to the later days of their pairs.
	shift cell.Day
	// outputs holds, by the image's measure, the sums from its index in the first lane on. measures has those not nil.
	outputs  [measureCount][]int64
	measures measureSet
	// The distances in outputs between two stores, two days and two slots. Each is 0 unless the axis has it.
	storeStride, dayStride, slotStride int
	err                                error
}

// AddSums is sums.Reader.Add for a kind with cells, the columns AllProducts and RefundsPaid, and Measures. The
// comparison of source is a result of Compare. Under sums.ByStore, the lanes of other stores become undefined.
func (s *Shard) AddSums(
	output *sums.Vector, source sums.Source, stores sums.Bitmap, columns *sums.ColumnList, axis sums.Axis,
) error {
	r := read{shardSums: s.sums, source: source}
	for measure, from := range &measureSources {
		if index := columns.GetIndex(from.column); index >= 0 && output.Sums[from.measure] != nil {
			r.outputs[measure], r.measures = output.Sums[from.measure][index:], r.measures|1<<measure
		}
	}
	switch axis {
	case sums.ByStore:
		r.storeStride = columns.Width
	case sums.ByDay:
		r.dayStride = columns.Width
	case sums.ByDayAndSlot:
		r.dayStride, r.slotStride = sums.SlotCount*columns.Width, columns.Width
	case sums.BySlot:
		r.slotStride = columns.Width
	}
	if source.IsEarlier {
		r.shift = source.Comparison.Offset
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	r.addSource(stores)
	r.visitLaterChanges(s.version, func(c *change) { r.subtractChange(c, stores) })
	return r.err
}

func (r *read) getIndex(store int, laterDay cell.Day) int {
	return store*r.storeStride + int(laterDay-r.source.Days.First)*r.dayStride
}

func (r *read) addSource(stores sums.Bitmap) {
	kind, c := r.source.Kind, r.source.Comparison
	days := r.dayRange.Shift(r.shift)
	days = cell.DayRange{First: max(days.First, r.source.Days.First), Last: min(days.Last, r.source.Days.Last)}
	switch {
	case days.First > days.Last:
	case r.slotStride != 0:
		for day := days.First; day <= days.Last; day++ {
			r.addLanesOfSlots(stores, day)
		}
	case kind == sums.Everything:
		for first := days.First; first <= days.Last; first = r.findLane(first, days).Last + 1 {
			r.addStores(stores, r.findLane(first, days), r.measures, r.source.Sign)
		}
	default:
		if kind == sums.Missing || kind == sums.Unpaired {
			c.VisitLeftOutRuns(kind, days, stores, func(store int, days cell.DayRange) {
				for first := days.First; first <= days.Last; first = r.findLane(first, days).Last + 1 {
					r.addStore(store, r.findLane(first, days), r.measures, 0)
				}
			})
		}
		var words [16]uint64 // That is enough for most shards.
		group := sums.Bitmap(append(words[:0], stores...))
		c.VisitUnfinishedPairs(kind, days, stores, group, func(day cell.Day, slots block.SlotSet) {
			r.addSlots(group, day, slots)
		})
	}
}

// findLane returns those of days from first on that go to one lane.
func (r *read) findLane(first cell.Day, days cell.DayRange) cell.DayRange {
	if r.dayStride != 0 {
		days.Last = first
	}
	return cell.DayRange{First: first, Last: days.Last}
}

// addStores adds some measures of all cells of stores on laterDays, which have one lane.
func (r *read) addStores(stores sums.Bitmap, laterDays cell.DayRange, measures measureSet, sign int64) {
	// minDenseShare is the number of stores that the vector kernel adds in the time of one lookup.
	const minDenseShare = 8
	var buffer [4]term
	terms, storeCount := r.totals.listTerms(&buffer, laterDays.Shift(-r.shift)), stores.Count()
	// The kernel adds every store, so only the lanes that the read leaves undefined may be among the others.
	isDense := r.storeStride == 1 && r.source.Kind == sums.Everything && storeCount*minDenseShare > r.storeCount
	for measure := range measures.iterateMeasures {
		output := r.outputs[measure][r.getIndex(0, laterDays.First):]
		for _, t := range terms {
			switch c := &t.columns[measure]; {
			case r.storeStride == 0:
				output[0] += t.sign * sign * c.sumStores(stores, storeCount)
			case isDense:
				c.addTo(output, t.sign*sign)
			default:
				c.addStores(output, r.storeStride, stores, t.sign*sign)
			}
		}
	}
}

// addStore adds some measures of all cells of a store on laterDays, which have one lane, to the index of slot.
func (r *read) addStore(store int, laterDays cell.DayRange, measures measureSet, slot int) {
	var buffer [4]term
	terms := r.totals.listTerms(&buffer, laterDays.Shift(-r.shift))
	index := r.getIndex(store, laterDays.First) + slot*r.slotStride
	for measure := range measures.iterateMeasures {
		r.outputs[measure][index] += r.source.Sign * sumTerms(terms, measure, store)
	}
}

// findHours returns the table with the rows of stores on the day that is read for laterDay, or nil if it has no cells
// or the read has failed.
func (r *read) findHours(stores sums.Bitmap, laterDay cell.Day) *hourTable {
	if !r.hasDay(laterDay - r.shift) {
		return nil
	}
	t := r.hours[laterDay-r.shift]
	for word, members := range stores {
		members &= 1<<min(64, max(0, r.storeCount-64*word)) - 1
		if members != 0 && (t == nil || word >= len(t.known) || members&^t.known[word] != 0) {
			r.err = ErrNoHours
			return nil
		}
	}
	if t != nil {
		t.prefetchRows(stores)
	}
	return t
}

// addSlots adds some slots of stores on one day, under an axis without slots.
func (r *read) addSlots(stores sums.Bitmap, laterDay cell.Day, slots block.SlotSet) {
	t := r.findHours(stores, laterDay)
	if t == nil {
		return
	}
	laterDays, sign := cell.DayRange{First: laterDay, Last: laterDay}, r.source.Sign
	hourly, paid := r.measures&hourlyMeasures, r.measures&^hourlyMeasures
	if paid != 0 && slots.Has(int(cell.NoSlot)) {
		r.addStores(stores, laterDays, paid, sign)
	}
	if slots.Has(block.BreakdownSlot) { // It has no sums by itself.
		r.addStores(stores, laterDays, hourly, sign)
		slots, sign = block.AllSlots&^slots, -sign
	}
	for store := range stores.IterateStores {
		row, index := t.getRow(store), r.getIndex(store, laterDay)
		if row.getSlots()&slots == 0 {
			continue
		}
		for measure := range hourly.iterateMeasures {
			r.outputs[measure][index] += sign * row.sumSlots(measure, slots)
		}
	}
}

// addLanesOfSlots adds what the source has of stores on one day, under an axis with slots.
func (r *read) addLanesOfSlots(stores sums.Bitmap, laterDay cell.Day) {
	t := r.findHours(stores, laterDay)
	if t == nil {
		return
	}
	for store := range stores.IterateStores {
		slots, index := r.source.Comparison.SelectSlots(r.source.Kind, laterDay, store), r.getIndex(store, laterDay)
		for measure := range (r.measures & hourlyMeasures).iterateMeasures {
			t.getRow(store).addSlots(r.outputs[measure][index:], r.slotStride, measure, slots, r.source.Sign)
		}
		if paid := r.measures &^ hourlyMeasures; paid != 0 && slots.Has(int(cell.NoSlot)) {
			r.addStore(store, cell.DayRange{First: laterDay, Last: laterDay}, paid, int(cell.NoSlot))
		}
	}
}

// subtractChange removes a change of a later version, if the read has added it.
func (r *read) subtractChange(c *change, stores sums.Bitmap) {
	store, laterDay, slot := int(c.store), c.day+r.shift, int(c.slot)
	if output := r.outputs[c.measure]; output != nil && stores.Contains(store) && r.source.Days.Contains(laterDay) &&
		r.source.Comparison.SelectSlots(r.source.Kind, laterDay, store).Has(slot) &&
		(r.slotStride == 0 || tableSlots.Has(slot)) {
		output[r.getIndex(store, laterDay)+slot*r.slotStride] -= r.source.Sign * c.delta
	}
}
