package sums

import (
	"iter"
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// Kind says which cells of each store-day a Source has. Missing and Unpaired are disjoint, and small on a healthy
// chain. A side of a comparison is Everything minus Missing, and for like-for-like also minus Unpaired.
type Kind uint8

// The kinds of Source.
const (
	Everything Kind = iota
	// Missing has the cells whose slot is not known on both days of the pair.
	Missing
	// Unpaired has the other cells of a pair in which the store has no sales, or is not comparable, on one day.
	Unpaired
	// Undated has the cells without an hour, in a pair of which only some hours are known.
	Undated
	// PairedUndated has those of them that are not in a pair of the kind Unpaired.
	PairedUndated
	// CountedPairs has no cells, but the measures from KnownHours on, in Columns.GetCountColumns.
	CountedPairs
	kindCount
)

const undatedSlots block.SlotSet = 1<<cell.NoSlot | 1<<block.RefundsPaidSlot

// The measures of CountedPairs. They count the pairs that are known and have sales on either day.
const (
	// KnownHours counts the store-hours that are known on both days.
	KnownHours cell.Measure = iota
	// PairedHours counts those that are compared like for like.
	PairedHours
	// OpenHours counts the known store-hours that may still gain sales, on either day.
	OpenHours
	// PairedDays counts the store-days that are compared like for like. Like OwnDays, which they are the divisors of,
	// this measure and the next two count store-hours instead in a sum by slot.
	PairedDays
	// LaterDays and EarlierDays count the known pairs that have sales on that side.
	LaterDays
	EarlierDays
	pairMeasureCount
)

// The bitmaps of one day of a Comparison. The first pairMeasureCount have the stores that each measure counts.
const (
	// wholeStores has the pairs of which every slot is known, and unpairedStores those of them that are not compared like
	// for like. missingStores has the pairs of which no slot is known, and omittedStores those of them with sales.
	wholeStores = pairMeasureCount + iota
	unpairedStores
	missingStores
	omittedStores
	bitmapsPerDay
)

// Comparison pairs each store-day of a range with the same store's day Offset days earlier. It holds only bitmaps, and
// takes about 100 ns for each day and 200 stores. It is immutable.
type Comparison struct {
	Offset cell.Day
	Days   cell.DayRange
	// cutDays contains the later days that have cells in a slot that is not known, prepared ones included. A store's
	// release is usually all that it has, so today is seldom among them.
	cutDays cell.DayRange
	// prepared holds the days before first, if there are any. The other fields hold the rest.
	prepared  *Comparison
	first     cell.Day
	wordCount int
	words     Bitmap
	// unfinished holds, by day, the other pairs with their known slots, which are hourly.
	unfinished     [][]slotStores
	unfinishedDays cell.DayRange // It contains the days that have such pairs, prepared ones included.
	// hours holds, by element of timeline.calendars and then by day, the hourly slots of the later day.
	hours [][]block.SlotSet
}

// getHolder returns the comparison whose fields hold day.
func (c *Comparison) getHolder(day cell.Day) *Comparison {
	if day < c.first {
		return c.prepared
	}
	return c
}

// splitDays yields the parts of days that have one holder.
func (c *Comparison) splitDays(days cell.DayRange) iter.Seq2[*Comparison, cell.DayRange] {
	return func(yield func(*Comparison, cell.DayRange) bool) {
		before := cell.DayRange{First: days.First, Last: min(days.Last, c.first-1)}
		if (before.First > before.Last || yield(c.prepared, before)) && max(days.First, c.first) <= days.Last {
			yield(c, cell.DayRange{First: max(days.First, c.first), Last: days.Last})
		}
	}
}

// getLeftOut returns the stores whose whole pair is of the kind Missing or Unpaired.
func (c *Comparison) getLeftOut(day cell.Day, kind Kind) Bitmap {
	if kind == Missing {
		return c.getStores(day, missingStores)
	}
	return c.getStores(day, unpairedStores)
}

func (c *Comparison) getStores(day cell.Day, bitmap int) Bitmap {
	return c.getFrom(day, bitmap)[:c.wordCount]
}

// getFrom returns words that start with a bitmap of day, which is followed by the same bitmap of each later day of its
// holder.
func (c *Comparison) getFrom(day cell.Day, bitmap int) Bitmap {
	c = c.getHolder(day)
	return c.words[(bitmap*len(c.unfinished)+int(day-c.first))*c.wordCount:]
}

func (c *Comparison) getUnfinished(day cell.Day) []slotStores {
	if !c.unfinishedDays.Contains(day) {
		return nil
	}
	c = c.getHolder(day)
	return c.unfinished[day-c.first]
}

// FindLeftOutStores returns those of stores with sales in a pair of days that is wholly Missing, and those with
// sales in one that is Unpaired, in buffer if it has room. isDue must be false from a store's first day that has not
// begun, which is not missing. It is true for every store before dueBefore.
func (c *Comparison) FindLeftOutStores(
	buffer Bitmap, days cell.DayRange, stores Bitmap, dueBefore cell.Day, isDue func(store int, day cell.Day) bool,
) (missing, unpaired Bitmap) {
	buffer = append(buffer[:0], make(Bitmap, 2*c.wordCount)...)
	missing, unpaired = buffer[:c.wordCount], buffer[c.wordCount:]
	for _, days := range c.splitDays(days) {
		unknown := c.getFrom(days.First, omittedStores)
		known, paired := c.getFrom(days.First, KnownHours), c.getFrom(days.First, PairedHours)
		for word := range missing {
			undecided := stores.getWord(word) &^ missing[word]
			for day, index := days.First, word; day <= days.Last; day, index = day+1, index+c.wordCount {
				unpaired[word] |= known[index] &^ paired[index]
				if day < dueBefore {
					missing[word] |= unknown[index] & undecided
				}
				for members := unknown[index] & undecided &^ missing[word]; members != 0; members &= members - 1 {
					if store := 64*word + bits.TrailingZeros64(members); isDue(store, day) {
						missing[word] |= members & -members
					}
				}
				undecided &^= unknown[index]
			}
			unpaired[word] &= stores.getWord(word)
		}
	}
	return missing, unpaired
}
