package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// boundInterval is the most days between two bounds of runningTotals, so that any range leaves few periods to read.
const boundInterval = 4 * PeriodDays

// sourceKey identifies a Source apart from its days and sign.
type sourceKey struct {
	comparedSide
	kind Kind
}

func (s *Source) getKey() sourceKey {
	if s.Kind == Everything && !s.IsEarlier {
		return sourceKey{}
	}
	return sourceKey{comparedSide{s.Comparison.Offset, s.IsEarlier}, s.Kind}
}

// runningTotals holds the whole shard's sums of one source from each of some days on, so that those between any two of
// them take at most two rows. It is immutable.
type runningTotals struct {
	// bounds ascends. The totals end before the last one, which therefore has no row.
	bounds []cell.Day
	// pages has the rows in descending order of their bounds.
	pages pageArray
}

// listBounds returns the ends of ranges, and the multiples of boundInterval between them.
func listBounds(ranges []cell.DayRange) (bounds []cell.Day) {
	for _, days := range ranges {
		// A release changes only the last day, so the totals before it stay valid in a storm.
		bounds = append(bounds, days.First, days.Last, days.Last+1)
		for day := days.Last &^ (boundInterval - 1); day > days.First; day -= boundInterval {
			bounds = append(bounds, day)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

// buildRunningTotals returns the totals of each kind that has whole days, for each of sides.
func (r *Reader) buildRunningTotals(presets Presets, sides []Source) (map[sourceKey]*runningTotals, error) {
	var allRanges []cell.DayRange
	for _, ranges := range presets {
		allRanges = append(allRanges, ranges...)
	}
	totals, list, stores := map[sourceKey]*runningTotals{}, r.Schema.Columns.listAll(), r.Schema.listAllStores()
	var vector Vector
	encoder := pageEncoder{isDense: true}
	for _, source := range sides {
		for source.Kind, source.Sign = Everything, 1; source.Kind <= Unpaired; source.Kind++ {
			key, ranges := source.getKey(), allRanges
			if totals[key] != nil {
				continue
			}
			if key != (sourceKey{}) {
				ranges = presets[key.offset]
			}
			bounds := listBounds(ranges)
			vector.Reset(block.AllMeasures, list.Width)
			encoder.reset(0)
			for index := len(bounds) - 2; index >= 0; index-- {
				source.Days = cell.DayRange{First: bounds[index], Last: bounds[index+1] - 1}
				if err := r.Add(&vector, source, stores, list, NoAxis); err != nil {
					return nil, err
				}
				encoder.addPages(&vector, list.Width)
			}
			totals[key] = &runningTotals{bounds, encoder.copyArray()}
		}
	}
	return totals, nil
}

// addRunningTotals adds the longest part of days that has valid running totals, and returns it. If there is none, it
// returns the empty range after days.
func (r *Reader) addRunningTotals(source *Source, days cell.DayRange) cell.DayRange {
	none := cell.DayRange{First: days.Last + 1, Last: days.Last}
	if r.axis != NoAxis || r.preparedEnd <= days.First || len(r.periods) == 0 ||
		r.stores.Count()+r.hidden.Count() < len(r.Schema.Stores) {
		return none
	}
	t := r.prepared.totals[source.getKey()]
	if t == nil {
		return none
	}
	first, _ := slices.BinarySearch(t.bounds, days.First)
	end, _ := slices.BinarySearch(t.bounds, min(days.Last+1, r.preparedEnd)+1)
	if end-first < 2 {
		return none
	}
	r.period = r.periods[0] // Rebuilding it after damage invalidates all totals.
	plan, rowSize := r.getPlan(r.Schema.Columns), countPages(r.Schema.Columns.getCount())
	r.queueRow(&t.pages, (len(t.bounds)-2-first)*rowSize, plan, 0, source.Sign)
	if end < len(t.bounds) {
		r.queueRow(&t.pages, (len(t.bounds)-1-end)*rowSize, plan, 0, -source.Sign)
	}
	days = cell.DayRange{First: t.bounds[first], Last: t.bounds[end-1] - 1}
	if r.output.set&refundMeasures != 0 {
		r.addNewCorrections(source, days)
	}
	return days
}

// addNewCorrections adds the corrections of source on days that the running totals lack.
func (r *Reader) addNewCorrections(source *Source, days cell.DayRange) {
	defer r.bitmaps.restore(r.bitmaps.size)
	shift := source.getShift()
	// The periods are the same, because days are before preparedEnd.
	oldPeriods := r.prepared.origin.listPeriods(days.Shift(-shift))
	for position, p := range r.listPeriods(days.Shift(-shift)) {
		old := oldPeriods[position]
		for changed := p.changedDays & p.selectDays(days.Shift(-shift)); p != old && changed != 0; changed &= changed - 1 {
			index := changed.getFirst()
			corrections := p.days[index].corrections[len(old.days[index].corrections):]
			if len(corrections) == 0 {
				continue
			}
			for _, part := range r.listParts(source, p.first+cell.Day(index)+shift) {
				r.addCorrections(corrections, part, 0, source.Sign)
			}
		}
	}
}
