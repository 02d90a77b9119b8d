package sums

import (
	"math"
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// GetCountColumns returns the columns of a source of the kind CountedPairs: one index for each lane.
func (c *Columns) GetCountColumns() *ColumnList {
	if c.countColumns.Load() == nil {
		c.countColumns.Store(c.listFirst(AllProducts + 1))
	}
	return c.countColumns.Load()
}

// addPairCounts adds days of their holder c. They start at the day firstDay of the read.
func (r *Reader) addPairCounts(c *Comparison, days cell.DayRange, firstDay cell.Day, sign int64) {
	selected, group := r.bitmaps.allocate(), r.bitmaps.allocate()
	for calendar, members := range r.states.calendars {
		if selected.setIntersection(r.stores, members.stores).isEmpty() {
			continue
		}
		hours := c.hours[calendar][days.First-c.first:][:days.CountDays()]
		for _, measure := range r.output.measures {
			counter := pairCounter{
				axis: r.axis, dayStride: r.dayStride, sums: r.output.Sums[measure][r.getDayLane(firstDay):],
				selected: selected, selectedCount: selected.Count(), countsHours: measure < PairedDays, sign: sign,
			}
			whole, counted := c.getFrom(days.First, wholeStores), c.getFrom(days.First, measure)
			for index, slots := range hours {
				first := index * len(selected)
				counter.addPairs(index, slots, whole[first:], counted[first:])
			}
			for day := max(days.First, c.unfinishedDays.First); day <= min(days.Last, c.unfinishedDays.Last); day++ {
				for _, unfinished := range c.getUnfinished(day) {
					group.setIntersection(selected, unfinished.stores)
					counter.addPairs(int(day-days.First), hours[day-days.First]&unfinished.slots, group, c.getFrom(day, measure))
				}
			}
			for store := range selected.IterateStores {
				if counter.common == 0 {
					break
				}
				counter.sums[store] += counter.common
			}
		}
	}
}

// pairCounter counts one measure of the pairs of stores that have one calendar.
type pairCounter struct {
	axis          Axis
	dayStride     int
	sums          []int64
	selected      Bitmap
	selectedCount int
	countsHours   bool
	sign          int64
	// common is added to every selected store under ByStore, so that a day costs only its exceptions.
	common int64
}

// addPairs counts the hours of one day for the selected stores that are in both stores and counted, which are at least
// as long as selected.
func (c *pairCounter) addPairs(dayIndex int, hours block.SlotSet, stores, counted Bitmap) {
	count := 0
	stores, counted = stores[:len(c.selected)], counted[:len(c.selected)]
	for word, members := range c.selected {
		count += bits.OnesCount64(members & stores[word] & counted[word])
	}
	weight := int64(bits.OnesCount64(uint64(hours)))
	if !c.countsHours {
		weight = min(weight, 1)
	}
	weight *= c.sign
	switch {
	case count == 0:
	case c.axis == NoAxis:
		c.sums[0] += weight * int64(count)
	case c.axis == ByDay:
		c.sums[dayIndex] += weight * int64(count)
	case c.axis == BySlot:
		for ; hours != 0; hours &= hours - 1 {
			c.sums[dayIndex*c.dayStride+hours.GetFirst()] += c.sign * int64(count)
		}
	default:
		var flip uint64
		if 2*count > c.selectedCount {
			c.common += weight
			flip, weight = math.MaxUint64, -weight
		}
		for word, members := range c.selected {
			for members &= stores[word]&counted[word] ^ flip; members != 0; members &= members - 1 {
				c.sums[64*word+bits.TrailingZeros64(members)] += weight
			}
		}
	}
}
