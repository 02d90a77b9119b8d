package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// Source is some cells of a range of days, and the sign, 1 or -1, with which a read adds them.
type Source struct {
	Kind Kind
	// Comparison covers Days. It may be nil for the later days of Everything.
	Comparison *Comparison
	// IsEarlier selects the cells of the days that Days are compared with.
	IsEarlier bool
	Days      cell.DayRange
	Sign      int64
}

func (s *Source) getShift() cell.Day {
	if s.IsEarlier {
		return s.Comparison.Offset
	}
	return 0
}

// noDays is an empty range that starts after, and ends before, every other.
var noDays = cell.DayRange{First: endOfDays, Last: -1}

// intersectDays returns noDays if a and b have no day in common.
func intersectDays(a, b cell.DayRange) cell.DayRange {
	if !a.Overlaps(b) {
		return noDays
	}
	return cell.DayRange{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// findDays returns the part of days on which the kind may have cells.
func (s *Source) findDays(days cell.DayRange) cell.DayRange {
	isUndated := s.Kind == Undated || s.Kind == PairedUndated
	if isUndated {
		days = intersectDays(days, s.Comparison.unfinishedDays)
	}
	if (isUndated || s.Kind == Missing) && !s.IsEarlier {
		days = intersectDays(days, s.Comparison.cutDays)
	}
	return days
}

// HasCells reports whether source may have cells. It reads nothing.
func (s *Source) HasCells() bool { return s.findDays(s.Days).CountDays() > 0 }

// listParts returns the slots of each store that source has on one day.
func (r *Reader) listParts(source *Source, laterDay cell.Day) []slotStores {
	whole, parts := r.selectCells(source, laterDay)
	for position := 0; position < len(parts) && source.Kind == Missing; position++ {
		parts[position].slots = block.AllSlots &^ parts[position].slots
	}
	isEmpty := func(part slotStores) bool { return part.stores.isEmpty() }
	r.parts = slices.DeleteFunc(append(parts, slotStores{block.AllSlots, whole}), isEmpty)
	return r.parts
}

// selectCells returns the stores of which source has the whole of a day, and those of which it has some slots. For
// Missing, those slots are instead the ones that it lacks. parts is valid until the next call.
func (r *Reader) selectCells(source *Source, laterDay cell.Day) (whole Bitmap, parts []slotStores) {
	if source.Kind == Everything {
		return r.stores, r.parts[:0]
	}
	c := source.Comparison
	whole, parts = r.bitmaps.allocate(), r.parts[:0]
	paired := c.getStores(laterDay, PairedHours)
	if source.Kind == Missing || source.Kind == Unpaired {
		whole.setIntersection(r.stores, c.getLeftOut(laterDay, source.Kind))
	}
	for _, group := range c.getUnfinished(laterDay) {
		part := slotStores{group.slots, r.bitmaps.allocate().setIntersection(r.stores, group.stores)}
		switch source.Kind {
		case Unpaired:
			part.stores.setDifference(part.stores, paired)
		case PairedUndated:
			part.stores.setIntersection(part.stores, paired)
			fallthrough
		case Undated:
			part.slots = undatedSlots
		}
		if len(parts) > 0 && parts[0].slots == part.slots {
			parts[0].stores.addAll(part.stores)
		} else {
			parts = append(parts, part)
		}
	}
	r.parts = parts
	return whole, parts
}
