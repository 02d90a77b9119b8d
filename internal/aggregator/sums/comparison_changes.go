package sums

import (
	"iter"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// pairState decides which cells of one store's pair of days each Kind has.
type pairState struct {
	known    block.SlotSet
	isPaired bool
}

func (c *Comparison) getPair(laterDay cell.Day, store int) pairState {
	state := pairState{isPaired: c.getStores(laterDay, PairedHours).Contains(store)}
	if c.getStores(laterDay, wholeStores).Contains(store) {
		state.known = block.AllSlots
		return state
	}
	for _, group := range c.getUnfinished(laterDay) {
		if group.stores.Contains(store) {
			state.known = group.slots
		}
	}
	return state
}

func (p pairState) selectSlots(kind Kind) block.SlotSet {
	switch {
	case kind == Everything:
		return block.AllSlots
	case kind == Missing:
		return block.AllSlots &^ p.known
	case kind == Unpaired && !p.isPaired:
		return p.known
	case p.known != 0 && (kind == Undated || kind == PairedUndated && p.isPaired):
		return undatedSlots &^ p.known
	}
	return 0
}

// listChangedHours returns, for some of days, the stores that have other hourly slots in old. It returns false if a day
// with cells starts at another hour, since that changes their sums by slot.
func (s *Snapshot) listChangedHours(old *Snapshot, days cell.DayRange) (changed map[cell.Day]Bitmap, isComplete bool) {
	if s.Schema == old.Schema {
		return nil, true
	}
	changed = map[cell.Day]Bitmap{}
	for _, before := range old.states.calendars {
		for _, after := range s.states.calendars {
			if !after.stores.overlaps(before.stores) {
				continue
			}
			oldSlots := before.ListDaySlots(days)
			for index, slots := range after.ListDaySlots(days) {
				day := days.First + cell.Day(index)
				if before.GetStartHour(day) != after.GetStartHour(day) && s.Cells.HasDay(day) {
					return nil, false
				}
				if slots == oldSlots[index] {
					continue
				}
				stores := changed[day]
				for store := range before.stores.IterateStores {
					if after.stores.Contains(store) {
						stores.Add(store)
					}
				}
				changed[day] = stores
			}
		}
	}
	return changed, true
}

// listChangedPairs yields those of days on which some stores have another pairState or other bitmaps in old, with those
// stores. Both comparisons cover days, and c has at least the stores of old. changedHours is the result of
// listChangedHours. The bitmap is valid until the next iteration.
func (c *Comparison) listChangedPairs(
	old *Comparison, days cell.DayRange, changedHours map[cell.Day]Bitmap,
) iter.Seq2[cell.Day, Bitmap] {
	return func(yield func(cell.Day, Bitmap) bool) {
		if c.prepared == old.prepared {
			days.First = max(days.First, min(c.first, old.first))
		}
		changed := make(Bitmap, c.wordCount)
		for day := days.First; day <= days.Last; day++ {
			clear(changed)
			copy(changed, changedHours[day])
			for bitmap := range bitmapsPerDay {
				before := old.getStores(day, bitmap)
				for word, after := range c.getStores(day, bitmap) {
					changed[word] |= before.getWord(word) ^ after
				}
			}
			addRegroupedStores(changed, c.getUnfinished(day), old.getUnfinished(day))
			addRegroupedStores(changed, old.getUnfinished(day), c.getUnfinished(day))
			if !changed.isEmpty() && !yield(day, changed) {
				return
			}
		}
	}
}

// addRegroupedStores adds to output the stores of groups that others does not have with the same slots.
func addRegroupedStores(output Bitmap, groups, others []slotStores) {
	for _, group := range groups {
		for word, members := range group.stores {
			for _, other := range others {
				if other.slots == group.slots {
					members &^= other.stores.getWord(word)
				}
			}
			output[word] |= members
		}
	}
}
