package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// slotStores is a set of slots in each of a set of stores.
type slotStores struct {
	slots  block.SlotSet
	stores Bitmap
}

// dayStates holds the dayState of every store on one day. It is immutable. The zero value has the zero state for all.
type dayStates struct {
	// whole has the stores of which every slot is known, and unfinished those of which only some are, by those slots.
	whole            Bitmap
	unfinished       []slotStores
	comparable, open Bitmap
}

func (s *dayStates) copyWith(store int, state dayState) *dayStates {
	result := &dayStates{
		whole:      s.whole.copyWith(store, state.known == block.AllSlots),
		comparable: s.comparable.copyWith(store, state.isComparable), open: s.open.copyWith(store, state.isOpen),
	}
	needsGroup := state.known != 0 && state.known != block.AllSlots
	for _, group := range s.unfinished {
		needsGroup = needsGroup && group.slots != state.known
		if stores := group.stores.copyWith(store, group.slots == state.known); !stores.isEmpty() {
			result.unfinished = append(result.unfinished, slotStores{group.slots, stores})
		}
	}
	if needsGroup {
		result.unfinished = append(result.unfinished, slotStores{state.known, Bitmap{}.copyWith(store, true)})
	}
	return result
}

// copyWithShut returns the states in which stores have a closure.
func (s *dayStates) copyWithShut(stores Bitmap) *dayStates {
	result := *s
	result.comparable = make(Bitmap, len(s.comparable)).setDifference(s.comparable, stores)
	return &result
}

// weeklyClosure is a closure that some stores share. It would split a timeline every week, so it is kept beside it.
type weeklyClosure struct {
	chain.WeeklyClosure
	stores Bitmap
}

func listWeeklyClosures(stores []*chain.Store) (closures []weeklyClosure) {
	for storeIndex, store := range stores {
		for _, closure := range store.WeeklyClosures {
			index := slices.IndexFunc(closures, func(other weeklyClosure) bool { return other.WeeklyClosure == closure })
			if index < 0 {
				index, closures = len(closures), append(closures, weeklyClosure{WeeklyClosure: closure})
			}
			closures[index].stores.Add(storeIndex)
		}
	}
	return closures
}

// getStates returns the states of day, which is in an entry of the timeline.
func (t *timeline) getStates(entry int, day cell.Day) *dayStates {
	states := t.states[entry]
	for _, closure := range t.weekly {
		if closure.Contains(day) && closure.Weekday == day.Time().Weekday() {
			states = states.copyWithShut(closure.stores)
		}
	}
	return states
}

// timeline gives the dayStates of every day. Each entry lasts until the next one starts, and the first starts at day 0.
type timeline struct {
	starts []cell.Day
	states []*dayStates
	*storeGroups
}

// storeGroups holds what a timeline derives from the schema alone.
type storeGroups struct {
	weekly    []weeklyClosure
	calendars []calendarStores
	// closed has the stores with a closed date.
	closed Bitmap
}

type calendarStores struct {
	Calendar
	stores Bitmap
}

func groupStores(schema *Schema) *storeGroups {
	g := &storeGroups{weekly: listWeeklyClosures(schema.Stores)}
	for store, calendar := range schema.Calendars {
		index := slices.IndexFunc(g.calendars, func(other calendarStores) bool { return other.Calendar == calendar })
		if index < 0 {
			index, g.calendars = len(g.calendars), append(g.calendars, calendarStores{Calendar: calendar})
		}
		g.calendars[index].stores.Add(store)
		if closed := schema.Stores[store].Closed; closed != nil && *closed != cell.MaxDay {
			g.closed.Add(store)
		}
	}
	return g
}

func (t *timeline) clone() timeline {
	return timeline{slices.Clone(t.starts), slices.Clone(t.states), t.storeGroups}
}

// findEntry returns the index of the entry of day, which is not negative.
func (t *timeline) findEntry(day cell.Day) int {
	index, found := slices.BinarySearch(t.starts, day)
	if !found {
		index--
	}
	return index
}

// findFirstChange returns the first day that may have other states in other, or else endOfDays. Both have the same
// weekly closures.
func (t *timeline) findFirstChange(other *timeline) cell.Day {
	for day, left, right := cell.Day(0), 0, 0; day < endOfDays; {
		if t.states[left] != other.states[right] {
			return day
		}
		leftEnd, rightEnd := t.getEnd(left), other.getEnd(right)
		day = min(leftEnd, rightEnd)
		if leftEnd == day {
			left++
		}
		if rightEnd == day {
			right++
		}
	}
	return endOfDays
}

// getEnd returns the day after an entry.
func (t *timeline) getEnd(entry int) cell.Day {
	if entry+1 < len(t.starts) {
		return t.starts[entry+1]
	}
	return endOfDays
}

// ListUnfinishedDays returns the days of which some store has released some slots but not all, ascending.
func (s *Snapshot) ListUnfinishedDays() (ranges []cell.DayRange) {
	for entry, states := range s.states.states {
		if len(states.unfinished) > 0 {
			ranges = append(ranges, cell.DayRange{First: s.states.starts[entry], Last: s.states.getEnd(entry) - 1})
		}
	}
	return ranges
}

// splitAt returns the index of an entry that starts at day.
func (t *timeline) splitAt(day cell.Day) int {
	index := t.findEntry(day)
	if t.starts[index] != day {
		t.starts, t.states = slices.Insert(t.starts, index+1, day), slices.Insert(t.states, index+1, t.states[index])
		index++
	}
	return index
}

// endOfDays follows the last day.
const endOfDays = cell.MaxDay + 1

// stateRun is one store's state from first until the next run. A store's first run starts at day 0.
type stateRun struct {
	first cell.Day
	dayState
}

// replaceRuns changes the days on which a store's old and current runs differ.
func (t *timeline) replaceRuns(store int, old, current []stateRun) {
	getEnd := func(runs []stateRun) cell.Day {
		if len(runs) > 1 {
			return runs[1].first
		}
		return endOfDays
	}
	for first := cell.Day(0); first < endOfDays; {
		end := min(getEnd(old), getEnd(current))
		if state := current[0].dayState; state != old[0].dayState {
			for index, endIndex := t.splitAt(first), t.splitAt(end); index < endIndex; index++ {
				t.states[index] = t.states[index].copyWith(store, state)
			}
		}
		first = end
		if end == getEnd(old) {
			old = old[1:]
		}
		if end == getEnd(current) {
			current = current[1:]
		}
	}
}

// advanceStates sets next.states. It describes only the stores whose summary or catalog entry may have changed.
func (s *Shard) advanceStates(old, next *Snapshot) {
	isSameSchema := old != nil && old.Schema == next.Schema
	if old == nil || len(next.Schema.Stores) < len(s.runs) {
		s.runs, next.states = nil, timeline{starts: []cell.Day{0}, states: []*dayStates{{}}}
	} else {
		next.states = old.states.clone()
	}
	if !isSameSchema {
		next.states.storeGroups = groupStores(next.Schema)
	}
	for store := range next.Schema.Stores {
		if store == len(s.runs) {
			s.runs = append(s.runs, []stateRun{{}})
		} else if isSameSchema && old.Cells.GetSummary(store) == next.Cells.GetSummary(store) {
			continue
		}
		runs := next.describeStore(store).listRuns()
		next.states.replaceRuns(store, s.runs[store], runs)
		s.runs[store] = runs
	}
}

// CopyWithStores returns the snapshot under the settings and the stores' entries of an earlier schema. It has none of
// the gaps of CopyWithGap, and its cells keep their sums.
func (s *Snapshot) CopyWithStores(earlier *Schema) *Snapshot {
	result, schema := *s, *earlier
	count := min(len(earlier.Stores), len(s.Schema.Stores))
	schema.Columns, schema.Classes = s.Schema.Columns, s.Schema.Classes
	schema.Stores = slices.Concat(earlier.Stores[:count], s.Schema.Stores[count:])
	schema.Calendars = slices.Concat(earlier.Calendars[:count], s.Schema.Calendars[count:])
	result.Schema, result.prepared = &schema, nil
	new(Shard).advanceStates(nil, &result)
	result.finishChanges(0)
	return &result
}

// CopyWithGap returns the snapshot in which comparisons treat a store as if its summary had gap too.
func (s *Snapshot) CopyWithGap(store int, gap *wire.Gap) *Snapshot {
	history := s.describeStore(store)
	if history.summary == nil {
		return s
	}
	result, oldRuns := *s, history.listRuns()
	history.addGap(gap)
	result.states = s.states.clone()
	result.states.replaceRuns(store, oldRuns, history.listRuns())
	result.finishChanges(result.findPreparedEnd())
	return &result
}

// FindCurrentDay returns the first day of calendar that has not ended at the Unix time now. CopyAtTime depends on now
// only through that day and its slots.
func FindCurrentDay(calendar Calendar, now int64) cell.Day {
	day := max(0, convertToDay(now)-maxZoneDays)
	for day < cell.MaxDay && calendar.GetDayEnd(day) <= now {
		day++
	}
	return day
}

// CopyAtTime returns the snapshot in which the days after a store's closed date are known only up to the Unix time now.
// Otherwise a total comparison would count such a store's whole earlier day against a day that has just begun.
func (s *Snapshot) CopyAtTime(now int64) *Snapshot {
	if len(s.states.closed) == 0 {
		return s
	}
	if last := s.derived.atTime.Load(); last != nil && last.chainTime == now {
		return last
	}
	result := *s
	result.states, result.chainTime = s.states.clone(), now
	for index := range s.states.closed.IterateStores {
		calendar := s.Schema.Calendars[index]
		day := max(*s.Schema.Stores[index].Closed+1, FindCurrentDay(calendar, now))
		whole := stateRun{dayState: dayState{known: block.AllSlots}}
		current := stateRun{day, dayState{known: calendar.ListSlots(day, now)}}
		result.states.replaceRuns(index, []stateRun{whole}, []stateRun{whole, current, {first: day + 1}})
		result.preparedEnd = min(result.preparedEnd, day)
	}
	result.finishChanges(result.preparedEnd)
	s.derived.atTime.Store(&result)
	return &result
}
