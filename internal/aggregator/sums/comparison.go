package sums

import (
	"errors"
	"iter"
	"math/bits"
	"slices"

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
)

const undatedSlots block.SlotSet = 1<<cell.NoSlot | 1<<block.RefundsPaidSlot

// The measures of Reader.CountPairs. They count the pairs that are known and have sales on either day.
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
// sales in one that is Unpaired. isDue must be false from a store's first day that has not begun, which is not missing.
func (c *Comparison) FindLeftOutStores(
	days cell.DayRange, stores Bitmap, isDue func(store int, day cell.Day) bool,
) (missing, unpaired Bitmap) {
	missing, unpaired = make(Bitmap, c.wordCount), make(Bitmap, c.wordCount)
	for _, days := range c.splitDays(days) {
		unknown := c.getFrom(days.First, omittedStores)
		known, paired := c.getFrom(days.First, KnownHours), c.getFrom(days.First, PairedHours)
		for word := range missing {
			undecided := stores.getWord(word) &^ missing[word]
			for day, index := days.First, word; day <= days.Last; day, index = day+1, index+c.wordCount {
				unpaired[word] |= known[index] &^ paired[index]
				for members := unknown[index] & undecided; members != 0; members &= members - 1 {
					if store := 64*word + bits.TrailingZeros64(members); isDue(store, day) {
						missing.Add(store)
					}
				}
				undecided &^= unknown[index]
			}
			unpaired[word] &= stores.getWord(word)
		}
	}
	return missing, unpaired
}

// setUnfinished sets the unfinished pairs of day, which is later than those of earlier calls.
func (c *Comparison) setUnfinished(day cell.Day, groups []slotStores) {
	if len(groups) > 0 {
		c.unfinished[day-c.first] = groups
		c.unfinishedDays = cell.DayRange{First: min(c.unfinishedDays.First, day), Last: day}
	}
}

// dayCursor reads the states and sales of ascending days.
type dayCursor struct {
	*Snapshot
	entry, periodIndex int
	// base is that of the period at periodIndex, once a day of it has been read.
	base *base
	// hasSales is valid until the next call of moveTo.
	hasSales Bitmap
}

func (s *Snapshot) newDayCursor(first cell.Day) *dayCursor {
	c := &dayCursor{Snapshot: s, entry: s.states.findEntry(max(first, 0))}
	c.periodIndex, _ = s.findPeriod(first)
	c.hasSales = make(Bitmap, countWords(len(s.Schema.Stores)))
	return c
}

func (c *dayCursor) moveTo(day cell.Day) (*dayStates, error) {
	for c.entry+1 < len(c.states.starts) && c.states.starts[c.entry+1] <= day {
		c.entry++
	}
	for c.periodIndex < len(c.periods) && c.periods[c.periodIndex].first+PeriodDays <= day {
		c.periodIndex, c.base = c.periodIndex+1, nil
	}
	if c.periodIndex == len(c.periods) || c.periods[c.periodIndex].first > day {
		clear(c.hasSales)
		return c.states.getStates(c.entry, day), nil
	}
	p := c.periods[c.periodIndex]
	if c.base == nil {
		var err error
		c.base, err = p.base.get()
		if err != nil {
			return nil, err
		}
	}
	c.hasSales.setDifference(c.base.HasSales[day-p.first], c.hidden)
	if p.changedDays.has(int(day-p.first)) && p.days[day-p.first].live != nil {
		live := p.days[day-p.first].live
		c.hasSales.setDifference(c.hasSales, live.stores).addAll(live.hasSales)
		c.hasSales.setDifference(c.hasSales, c.hidden)
	}
	return c.states.getStates(c.entry, day), nil
}

// Compare returns the pairs of at least days with an offset. The offset 0 pairs each day with itself, and takes it as
// known. The ranges of a preset share one comparison for each snapshot.
func (s *Snapshot) Compare(days cell.DayRange, offset cell.Day) (*Comparison, error) {
	index := s.findPreparedOffset(offset)
	if index < 0 || days.First < s.prepared.comparisons[index].Days.First {
		return s.buildComparison(days, offset, nil)
	}
	prepared, shared := s.prepared.comparisons[index], &s.derived.comparisons[index]
	if c := shared.Load(); c != nil && days.Last <= c.Days.Last {
		return c, nil
	}
	isShared := days.Last <= prepared.Days.Last && prepared.Days.Last < s.preparedEnd+PeriodDays
	if isShared {
		days = prepared.Days
	}
	c, err := s.buildComparison(days, offset, prepared)
	if isShared && err == nil && !shared.CompareAndSwap(nil, c) {
		c = shared.Load()
	}
	return c, err
}

// buildComparison takes the first of days from prepared, which may be nil, as far as that is valid.
func (s *Snapshot) buildComparison(days cell.DayRange, offset cell.Day, prepared *Comparison) (*Comparison, error) {
	all, first := s.Schema.listAllStores(), days.First
	c := &Comparison{Offset: offset, Days: days, wordCount: len(all), unfinishedDays: cell.DayRange{First: endOfDays}}
	if prepared != nil && first < min(s.preparedEnd, prepared.Days.Last+1) {
		first = min(s.preparedEnd, prepared.Days.Last+1, days.Last+1)
		c.prepared = prepared
		if unfinished := prepared.unfinishedDays; unfinished.First < first {
			c.unfinishedDays = cell.DayRange{First: unfinished.First, Last: min(unfinished.Last, first-1)}
		}
	}
	dayCount := int(days.Last + 1 - first)
	c.first, c.words, c.unfinished = first, make(Bitmap, dayCount*bitmapsPerDay*len(all)), make([][]slotStores, dayCount)
	for _, group := range s.states.calendars {
		c.hours = append(c.hours, group.ListDaySlots(cell.DayRange{First: first, Last: days.Last}))
	}
	later, earlier := s.newDayCursor(first), s.newDayCursor(first-offset)
	allKnown, awaiting := &dayStates{whole: all, comparable: all}, make(Bitmap, len(all))
	// Each replica expires hours at its own checkpoint, so no answer may use those that are merely still there.
	isOffsetRetained := s.Schema.HourlyRetentionDays == 0 || offset <= s.Schema.HourlyRetentionDays
	for day := first; day <= days.Last; day++ {
		laterStates, err := later.moveTo(day)
		if err != nil {
			return nil, err
		}
		earlierStates, err := earlier.moveTo(day - offset)
		if err != nil {
			return nil, err
		}
		if offset == 0 {
			laterStates, earlierStates = allKnown, allKnown
		}
		whole := c.getStores(day, wholeStores).setIntersection(laterStates.whole, earlierStates.whole)
		// A closed day that is still withheld, with no sales released, has too few shoppers. It will be posted late.
		for word := range awaiting {
			awaiting[word] = laterStates.getWithheldWord(word)&^later.hasSales[word] |
				earlierStates.getWithheldWord(word)&^earlier.hasSales[word]
		}
		missing := c.getStores(day, missingStores).setDifference(all, whole.setDifference(whole, awaiting))
		isRetained := isOffsetRetained && day-offset >= max(s.Schema.FirstRetainedDay, s.firstHourlyDay)
		if isRetained && len(laterStates.unfinished)+len(earlierStates.unfinished) > 0 {
			laterExpired, laterError := s.findExpiredStores(day, all)
			earlierExpired, earlierError := s.findExpiredStores(day-offset, all)
			if err := errors.Join(laterError, earlierError); err != nil {
				return nil, err
			}
			hourly := make(Bitmap, len(all)).setDifference(all, laterExpired)
			hourly.setDifference(hourly, earlierExpired).setDifference(hourly, awaiting)
			c.setUnfinished(day, pairUnfinishedStores(laterStates, earlierStates, hourly))
			for _, group := range c.getUnfinished(day) {
				missing.setDifference(missing, group.stores)
			}
		}
		words, stride := c.words[int(day-first)*len(all):], dayCount*len(all)
		for word := range all {
			laterSales, earlierSales := later.hasSales[word]&^missing[word], earlier.hasSales[word]&^missing[word]
			paired := laterSales & earlierSales & laterStates.comparable.getWord(word) & earlierStates.comparable.getWord(word)
			open := (laterSales | earlierSales) & (laterStates.open.getWord(word) | earlierStates.open.getWord(word))
			words[unpairedStores*stride+word] = whole[word] &^ paired
			words[omittedStores*stride+word] = (later.hasSales[word] | earlier.hasSales[word]) & missing[word]
			words[KnownHours*stride+word], words[OpenHours*stride+word] = laterSales|earlierSales, open
			words[PairedHours*stride+word], words[PairedDays*stride+word] = paired, paired
			words[LaterDays*stride+word], words[EarlierDays*stride+word] = laterSales, earlierSales
		}
	}
	return c, nil
}

// getWithheldWord returns one word of the stores whose day has closed, and still has unreleased amounts.
func (s *dayStates) getWithheldWord(word int) uint64 {
	return s.whole.getWord(word) & s.open.getWord(word)
}

// pairUnfinishedStores returns those of stores of which some but not all slots are known on both days.
func pairUnfinishedStores(later, earlier *dayStates, stores Bitmap) (groups []slotStores) {
	listGroups := func(states *dayStates) []slotStores {
		return append(slices.Clip(states.unfinished), slotStores{block.AllSlots, states.whole})
	}
	for _, a := range listGroups(later) {
		for _, b := range listGroups(earlier) {
			group := slotStores{a.slots & b.slots, make(Bitmap, len(stores)).setIntersection(a.stores, b.stores)}
			group.stores.setIntersection(group.stores, stores)
			if group.slots != 0 && group.slots != block.AllSlots && !group.stores.isEmpty() {
				groups = append(groups, group)
			}
		}
	}
	return groups
}
