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
	// outputs holds, by the image's measure, the sums from its index in the first lane on. measures lists those not nil.
	outputs  [measureCount][]int64
	measures []int
	// The distances in outputs between two stores, two days and two slots. Each is 0 unless the axis has it.
	storeStride, dayStride, slotStride int
	err                                error
}

// AddSums is sums.Reader.Add for a kind with cells, the columns AllProducts and RefundsPaid, and Measures. The
// comparison of source is a result of Compare. Under sums.ByStore, the lanes of other stores become undefined.
func (s *Shard) AddSums(
	output *sums.Vector, source sums.Source, stores sums.Bitmap, columns *sums.ColumnList, axis sums.Axis,
) error {
	var measures [measureCount]int
	r := read{shardSums: s.sums, source: source}
	count := 0
	for measure, from := range &measureSources {
		if index := columns.GetIndex(from.column); index >= 0 && output.Sums[from.measure] != nil {
			r.outputs[measure], measures[count], count = output.Sums[from.measure][index:], measure, count+1
		}
	}
	r.measures = measures[:count]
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
			for store := range stores.IterateStores {
				r.addSlots(sums.PairSlots{Store: store, LaterDay: day, Slots: c.SelectSlots(kind, day, store)})
			}
		}
	case kind == sums.Everything:
		for first := days.First; first <= days.Last; first = r.findLane(first, days).Last + 1 {
			r.addStores(stores, r.findLane(first, days))
		}
	default:
		if kind == sums.Missing || kind == sums.Unpaired {
			c.VisitLeftOutRuns(kind, days, stores, func(store int, days cell.DayRange) {
				for first := days.First; first <= days.Last; first = r.findLane(first, days).Last + 1 {
					r.addStore(store, r.findLane(first, days), r.measures, 0, r.source.Sign)
				}
			})
		}
		for pair := range c.ListUnfinishedPairs(kind, days, stores) {
			r.addSlots(pair)
		}
	}
}

// findLane returns those of days from first on that go to one lane.
func (r *read) findLane(first cell.Day, days cell.DayRange) cell.DayRange {
	if r.dayStride != 0 {
		days.Last = first
	}
	return cell.DayRange{First: first, Last: days.Last}
}

// addStores adds all cells of stores on laterDays, which have one lane.
func (r *read) addStores(stores sums.Bitmap, laterDays cell.DayRange) {
	// minDenseShare is the number of stores that the vector kernel adds in the time of one lookup.
	const minDenseShare = 8
	var buffer [4]term
	terms, storeCount := r.totals.listTerms(&buffer, laterDays.Shift(-r.shift)), stores.Count()
	for _, measure := range r.measures {
		output := r.outputs[measure][r.getIndex(0, laterDays.First):]
		for _, t := range terms {
			c, sign := &t.columns[measure], t.sign*r.source.Sign
			switch {
			case r.storeStride == 0:
				output[0] += sign * c.sumStores(stores, storeCount)
			case r.storeStride == 1 && storeCount*minDenseShare > r.storeCount:
				c.addTo(output, sign)
			default:
				for store := range stores.IterateStores {
					output[store*r.storeStride] += sign * c.getValue(store)
				}
			}
		}
	}
}

// addStore adds some measures of all cells of a store on laterDays, which have one lane, to the index of slot.
func (r *read) addStore(store int, laterDays cell.DayRange, measures []int, slot int, sign int64) {
	var buffer [4]term
	terms := r.totals.listTerms(&buffer, laterDays.Shift(-r.shift))
	index := r.getIndex(store, laterDays.First) + slot*r.slotStride
	for _, measure := range measures {
		r.outputs[measure][index] += sign * sumTerms(terms, measure, store)
	}
}

func (r *read) addSlots(pair sums.PairSlots) {
	day, store, slots, sign := pair.LaterDay-r.shift, pair.Store, pair.Slots, r.source.Sign
	if slots == 0 || !r.hasDay(day) || store >= r.storeCount {
		return
	}
	laterDays := cell.DayRange{First: pair.LaterDay, Last: pair.LaterDay}
	if r.slotStride == 0 && slots.Has(block.BreakdownSlot) { // It has no sums by itself.
		r.addStore(store, laterDays, r.measures, 0, sign)
		slots, sign = block.AllSlots&^slots, -sign
	}
	t := r.hours[day]
	if t == nil || !t.known.Contains(store) {
		r.err = ErrNoHours
		return
	}
	row, index := t.getRow(store), r.getIndex(store, pair.LaterDay)
	for position, measure := range r.measures {
		if measure < hourlyMeasureCount {
			row.addSlots(r.outputs[measure][index:], r.slotStride, measure, slots, sign)
		} else if slots.Has(int(cell.NoSlot)) {
			r.addStore(store, laterDays, r.measures[position:][:1], int(cell.NoSlot), sign)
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
