package sums

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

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
	// hasSales and occupied, which has the base's and the overlay's, are valid until the next call of moveTo.
	hasSales Bitmap
	occupied []*Occupancy
}

func (s *Snapshot) newDayCursor(first cell.Day) *dayCursor {
	c := &dayCursor{Snapshot: s, entry: s.states.findEntry(max(first, 0))}
	c.periodIndex, _ = s.findPeriod(first)
	c.hasSales = make(Bitmap, countWords(len(s.Schema.Stores)))
	return c
}

// hasOtherSlots reports whether one of the stores of part may have cells outside its slots.
func (c *dayCursor) hasOtherSlots(part slotStores) bool {
	for _, occupied := range c.occupied {
		for slots := occupied.Slots &^ part.slots; slots != 0 && !part.stores.isEmpty(); slots &= slots - 1 {
			if occupied.BySlot[slots.GetFirst()].overlaps(part.stores) {
				return true
			}
		}
	}
	return false
}

func (c *dayCursor) moveTo(day cell.Day) (*dayStates, error) {
	c.occupied = c.occupied[:0]
	for c.entry+1 < len(c.states.starts) && c.states.starts[c.entry+1] <= day {
		c.entry++
	}
	for c.periodIndex < len(c.periods) && c.periods[c.periodIndex].first+PeriodDays <= day {
		c.periodIndex, c.base = c.periodIndex+1, nil
	}
	if c.periodIndex == len(c.periods) || c.periods[c.periodIndex].first > day {
		c.hasSales.setDifference(c.sales.getStores(day), nil)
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
	c.occupied = append(c.occupied, &c.base.Occupied[day-p.first])
	if p.changedDays.has(int(day-p.first)) && p.days[day-p.first].live != nil {
		live := p.days[day-p.first].live
		c.hasSales.setDifference(c.hasSales, live.stores).addAll(live.hasSales)
		c.hasSales.setDifference(c.hasSales, c.hidden)
		c.occupied = append(c.occupied, &live.occupied)
	}
	return c.states.getStates(c.entry, day), nil
}

// Compare returns the pairs of at least days with an offset. The offset 0 pairs each day with itself, and takes it as
// known. The ranges of a preset share one comparison for each snapshot.
func (s *Snapshot) Compare(days cell.DayRange, offset cell.Day) (*Comparison, error) {
	return s.CompareWithin(days, offset, nil)
}

// CompareWithin is Compare that first passes the size of what it builds to reserveBytes, unless that is nil.
func (s *Snapshot) CompareWithin(
	days cell.DayRange, offset cell.Day, reserveBytes func(int) error,
) (*Comparison, error) {
	index := s.findPreparedOffset(offset)
	if index < 0 || days.First < s.prepared.comparisons[index].Days.First {
		return s.buildComparison(days, offset, nil, reserveBytes)
	}
	prepared, shared := s.prepared.comparisons[index], &s.derived.comparisons[index]
	if c := shared.Load(); c != nil && days.Last <= c.Days.Last {
		return c, nil
	}
	isShared := days.Last <= prepared.Days.Last && prepared.Days.Last < s.preparedEnd+PeriodDays
	if isShared {
		days = prepared.Days
	}
	c, err := s.buildComparison(days, offset, prepared, reserveBytes)
	if isShared && err == nil && !shared.CompareAndSwap(nil, c) {
		c = shared.Load()
	}
	return c, err
}

// buildComparison takes the first of days from prepared, which may be nil, as far as that is valid.
func (s *Snapshot) buildComparison(
	days cell.DayRange, offset cell.Day, prepared *Comparison, reserveBytes func(int) error,
) (*Comparison, error) {
	all, first := s.Schema.listAllStores(), days.First
	c := &Comparison{Offset: offset, Days: days, wordCount: len(all), unfinishedDays: noDays, cutDays: noDays}
	if prepared != nil && first < min(s.preparedEnd, prepared.Days.Last+1) {
		first = min(s.preparedEnd, prepared.Days.Last+1, days.Last+1)
		c.prepared = prepared
		c.unfinishedDays = intersectDays(prepared.unfinishedDays, cell.DayRange{Last: first - 1})
		c.cutDays = intersectDays(prepared.cutDays, cell.DayRange{Last: first - 1})
	}
	dayCount := int(days.Last + 1 - first)
	if reserveBytes != nil {
		const sliceWordCount = 3
		wordsPerDay := bitmapsPerDay*len(all) + sliceWordCount + len(s.states.calendars)
		if err := reserveBytes(8 * wordsPerDay * dayCount); err != nil {
			return nil, err
		}
	}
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
		if later.hasOtherSlots(slotStores{0, missing}) || slices.ContainsFunc(c.getUnfinished(day), later.hasOtherSlots) {
			c.cutDays = cell.DayRange{First: min(c.cutDays.First, day), Last: day}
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
