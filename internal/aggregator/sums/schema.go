package sums

import (
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// MaxClasses is the largest length of Schema.Classes.
const MaxClasses = 6

// Calendar gives the business days of a store. Times are Unix seconds.
type Calendar interface {
	// GetStartHour returns the clock hour at which day starts.
	GetStartHour(day cell.Day) int
	// GetDayEnd returns the end of day, which is the start of the next.
	GetDayEnd(day cell.Day) int64
	// ListSlots returns the hourly slots of day that end at or before instant. A slot that day lacks, which a compared
	// day can have after a change of clocks, is listed once its local hour has passed.
	ListSlots(day cell.Day, instant int64) block.SlotSet
	// ListDaySlots returns all hourly slots of each of days.
	ListDaySlots(days cell.DayRange) []block.SlotSet
}

// Schema is what the sums of one shard depend on, apart from its cells. It is immutable.
type Schema struct {
	Columns    *Columns
	LateWindow time.Duration
	// HourlyRetentionDays is 0 if hours never expire.
	HourlyRetentionDays cell.Day
	// FirstRetainedDay is that of the catalog.
	FirstRetainedDay cell.Day
	// Stores and Calendars are indexed by store index.
	Stores    []*chain.Store
	Calendars []Calendar
	// Classes lists disjoint sets of stores that filters often select together. A base has a row for each, and keeps the
	// classes that it was built with, so they affect only speed.
	Classes []Bitmap
}

// cover expresses a set of stores in rows: some sets, plus some stores, minus others.
type cover struct {
	// sets has bit 0 for the whole shard, and bit 1+i for class i.
	sets              uint8
	added, subtracted Bitmap
}

func (c *cover) hasSingleStores() bool { return !c.added.isEmpty() || !c.subtracted.isEmpty() }

func (c *cover) hasSameSingleStores(other *cover) bool {
	return slices.Equal(c.added, other.added) && slices.Equal(c.subtracted, other.subtracted)
}

// findCover sets c, whose bitmaps have their length, to the cover of stores with the fewest rows. Stores outside
// occupied have no cells, so they may be covered or not.
func (c *cover) findCover(classes []Bitmap, stores, occupied Bitmap) {
	c.sets = 0
	c.added.setIntersection(stores, occupied)
	c.subtracted.setDifference(occupied, stores)
	rowCount, wholeRowCount := c.added.Count(), 1+c.subtracted.Count()
	for index := 0; index < len(classes) && min(rowCount, wholeRowCount) > 2; index++ {
		saving := -1
		for word, members := range classes[index][:min(len(classes[index]), len(c.added))] {
			saving += bits.OnesCount64(members&c.added[word]) - bits.OnesCount64(members&c.subtracted[word])
		}
		if saving > 0 {
			c.sets, rowCount = c.sets|2<<index, rowCount-saving
		}
	}
	if wholeRowCount < rowCount {
		c.sets = 1
		clear(c.added)
		return
	}
	for word := range c.added {
		var covered uint64
		for sets := c.sets >> 1; sets != 0; sets &= sets - 1 {
			covered |= classes[bits.TrailingZeros8(sets)].getWord(word)
		}
		c.added[word] &^= covered
		c.subtracted[word] &= covered
	}
}

// CountSingleStores returns the number of stores that a sum over stores reads one by one, beside whole classes.
func (s *Schema) CountSingleStores(stores Bitmap) int {
	wordCount := countWords(len(s.Stores))
	c := cover{added: make(Bitmap, wordCount), subtracted: make(Bitmap, wordCount)}
	c.findCover(s.Classes, stores, s.listAllStores())
	return c.added.Count() + c.subtracted.Count()
}

func (s *Schema) listAllStores() Bitmap { return AppendFirstIndexes(nil, len(s.Stores)) }

// findSet returns the row of the store's class, or 0 if it has none.
func findSet(classes []Bitmap, store int) int {
	for index, class := range classes {
		if class.Contains(store) {
			return 1 + index
		}
	}
	return 0
}
