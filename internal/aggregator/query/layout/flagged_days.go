package layout

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/arena"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// DaySet holds each Step-th day of a range, from its first on.
type DaySet struct {
	cell.DayRange
	Step cell.Day
}

// OverlapsRange reports whether one of days is in s.
func (s DaySet) OverlapsRange(days cell.DayRange) bool {
	first := max(s.First, days.First)
	if s.Step > 1 && first <= s.Last {
		first = s.First + (first-s.First+s.Step-1)/s.Step*s.Step
	}
	return first <= min(s.Last, days.Last)
}

// FlaggedDays holds the store-days of one Scope that have one DayFlag. It is not safe for concurrent use.
type FlaggedDays struct {
	// stores has those that can have the flag. Each span has one of them, on a day of the scope.
	stores storeset.Mask
	spans  []flaggedSpan
	ranges []cell.DayRange
	// days has a bit for each day of ranges in a span, from firstDay on.
	days     model.StoreSet
	firstDay cell.Day
	words    *arena.Arena[uint64]
	// union is the buffer of FindGroups.
	union model.StoreSet
}

type flaggedSpan struct {
	days   cell.DayRange
	stores storeset.Sparse
}

// Reset empties f, which will then hold store-days of stores and ranges. Its sets come from words.
func (f *FlaggedDays) Reset(stores storeset.Mask, ranges []cell.DayRange, words *arena.Arena[uint64]) {
	clear(f.spans)
	*f = FlaggedDays{stores: stores, spans: f.spans[:0], ranges: ranges, firstDay: cell.MaxDay, words: words}
	for _, days := range ranges {
		f.firstDay = min(f.firstDay, days.First)
	}
}

// AddSpan flags days of stores, as far as they are inside f.
func (f *FlaggedDays) AddSpan(days cell.DayRange, stores storeset.Sparse) {
	isAdded := false
	for _, scopeDays := range f.ranges {
		if !days.Overlaps(scopeDays) {
			continue
		}
		if !isAdded && !stores.Overlaps(f.stores) {
			return
		}
		isAdded = true
		f.markDays(max(days.First, scopeDays.First), min(days.Last, scopeDays.Last))
	}
	if isAdded {
		f.spans = append(f.spans, flaggedSpan{days, stores})
	}
}

func (f *FlaggedDays) markDays(first, last cell.Day) {
	if f.days == nil {
		wordCount := int(f.ranges[0].Last-f.firstDay)/64 + 1 // The first range is the latest.
		f.days = f.words.AllocateZeros(wordCount)
	}
	for bit, end := int(first-f.firstDay), int(last-f.firstDay)+1; bit < end; bit = (bit | 63) + 1 {
		f.days[bit/64] |= (1<<(end-bit) - 1) << (bit % 64)
	}
}

// IsEmpty reports whether no store-day has the flag.
func (f *FlaggedDays) IsEmpty() bool { return len(f.spans) == 0 }

// AddStoresTo inserts the stores that have the flag on any day into target.
func (f *FlaggedDays) AddStoresTo(target *model.StoreSet) {
	for _, span := range f.spans {
		span.stores.AddTo(target, f.stores)
	}
}

// HasDay reports whether a store has the flag on one of days.
func (f *FlaggedDays) HasDay(days DaySet) bool {
	for day := days.First; day <= days.Last; day += days.Step {
		if day >= f.firstDay && f.days.Contains(uint32(day-f.firstDay)) {
			return true
		}
	}
	return false
}

// GroupSet is a set of the store groups of a Selection. The zero value is empty.
type GroupSet struct {
	// members has the groups or, unless groupStores is nil, their single stores.
	members     model.StoreSet
	groupStores []chain.StoreCode
}

var firstGroupSet = GroupSet{members: model.StoreSet{1}}

// IsEmpty reports whether s has no group.
func (s *GroupSet) IsEmpty() bool { return len(s.members) == 0 }

// Contains reports whether s has group.
func (s *GroupSet) Contains(group uint32) bool {
	if s.groupStores != nil {
		group = s.groupStores[group]
	}
	return s.members.Contains(group)
}

// FindGroups returns the groups of selection, which has the scope's stores, with the flag on one of days. Those must be
// in the scope's ranges.
func (f *FlaggedDays) FindGroups(selection *Selection, days DaySet) GroupSet {
	switch {
	case !f.HasDay(days):
		return GroupSet{}
	case len(selection.GroupStores) == 1:
		return firstGroupSet
	case selection.groupSets == nil:
		return GroupSet{f.uniteStores(f.words.Allocate(f.stores.GetWordCount())[:0], days), selection.GroupStores}
	case f.union == nil:
		f.union = f.words.Allocate(f.stores.GetWordCount())[:0]
	}
	flagged := storeset.NewMask(f.uniteStores(f.union, days))
	groups := model.StoreSet(f.words.Allocate(len(selection.groupSets)/64 + 1)[:0])
	for group, stores := range selection.groupSets {
		if stores.Overlaps(flagged) {
			groups.Add(uint32(group))
		}
	}
	return GroupSet{members: groups}
}

// uniteStores returns the stores with the flag on one of days, in the memory of the empty set buffer.
func (f *FlaggedDays) uniteStores(buffer model.StoreSet, days DaySet) model.StoreSet {
	for _, span := range f.spans {
		if days.OverlapsRange(span.days) {
			span.stores.AddTo(&buffer, f.stores)
		}
	}
	return buffer
}
