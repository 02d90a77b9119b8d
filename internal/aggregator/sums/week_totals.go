package sums

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// weekBoundInterval is the most days between two bounds of weekTotals.
	weekBoundInterval = 8 * cell.DaysPerWeek
	// maxWeekTotalsColumns limits the memory of weekTotals. A catalog with more columns has none.
	maxWeekTotalsColumns = 2048
)

// weekTotals is runningTotals for the weekly breakdowns of a source, in the whole shard. Without it, a comparison reads
// a row for each week of each store that it leaves out. It is immutable.
type weekTotals struct {
	// bounds ascends, and has first days of weeks. The totals end before the last one.
	bounds []cell.Day
	// rows has a row of columns for each other bound, in descending order.
	rows    pageArray
	columns *Columns
}

// indexWeeks sets the target's weekDays, and b.lastStoredWeek. It needs the bases that the running totals have built.
func (b *sourceBuilder) indexWeeks() {
	b.lastStoredWeek = -1
	for _, p := range b.periods {
		base := p.base.getIfBuilt()
		for index := range cell.Day(PeriodDays) {
			if p.mayHaveWeek(index) {
				b.target.weekDays.Add(int(p.first + index - b.periods[0].first))
			}
			if base != nil && base.Weeks[index].Table.IsStored {
				b.lastStoredWeek = p.first + index
			}
		}
	}
}

// listWeekBounds is listBounds for the whole weeks of the presets.
func (b *sourceBuilder) listWeekBounds(offset cell.Day) (bounds []cell.Day) {
	roundDown := func(day, interval cell.Day) cell.Day {
		return day - (day+interval-b.lastStoredWeek%cell.DaysPerWeek)%interval
	}
	firstStored, _ := b.Cells.GetDayRange()
	today := b.target.comparisons[0].Days.Last
	for _, days := range b.target.presets.ListRanges(offset) {
		first := roundDown(max(days.First, firstStored)+cell.DaysPerWeek-1, cell.DaysPerWeek)
		end := roundDown(min(days.Last+1, today), cell.DaysPerWeek)
		for day := end; day > first; day = roundDown(day-1, weekBoundInterval) {
			bounds = append(bounds, first, day)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

// buildWeekTotals returns nil if no base has a weekly breakdown, or no scan reads those of source.
func (b *sourceBuilder) buildWeekTotals(source Source) *weekTotals {
	columns, offset := b.Schema.Columns, source.Comparison.Offset
	if b.lastStoredWeek < 0 || source.Kind > Unpaired || offset%cell.DaysPerWeek != 0 ||
		columns.GetCount() > maxWeekTotalsColumns {
		return nil
	}
	t := &weekTotals{bounds: b.listWeekBounds(offset), columns: columns}
	if len(t.bounds) == 0 {
		return nil
	}
	if old := b.findWeekTotals(&source); old != nil && slices.Equal(old.bounds, t.bounds) &&
		t.bounds[len(t.bounds)-1] <= b.preparedEnd {
		return old
	}
	laneCount := pageLanes * countPages(columns.GetCount())
	b.vector.Reset(block.AllMeasures, laneCount)
	for index := len(t.bounds) - 2; index >= 0 && b.failure == nil; index-- {
		source.Days, source.Sign = cell.DayRange{First: t.bounds[index], Last: t.bounds[index+1] - 1}, 1
		b.failure = b.AddWeeks(&b.vector, source, b.Schema.listAllStores(), columns.listAll(), NoAxis, 0)
		b.encoder.addPages(&b.vector, laneCount)
	}
	t.rows = b.encoder.takeTrustedArray()
	return t
}

// findWeekTotals returns nil if source has none with the columns of s.
func (s *Snapshot) findWeekTotals(source *Source) *weekTotals {
	prepared := s.findPreparedSource(source)
	if prepared == nil || prepared.weeks == nil || prepared.weeks.columns.Fingerprint != s.Schema.Columns.Fingerprint {
		return nil
	}
	return prepared.weeks
}

// findWeekBounds returns the indexes in t.bounds of the longest part of weeks that a read of stores takes from t, which
// may be nil. Both are 0 if there is none.
func (s *Snapshot) findWeekBounds(t *weekTotals, weeks cell.DayRange, stores Bitmap, axis Axis) (first, last int) {
	if t == nil || axis == ByStore || (weeks.First-t.bounds[0])%cell.DaysPerWeek != 0 ||
		2*stores.Count() <= len(s.Schema.Stores) {
		return 0, 0
	}
	first, _ = slices.BinarySearch(t.bounds, weeks.First)
	end, _ := slices.BinarySearch(t.bounds, min(weeks.Last+1, s.preparedEnd)+1)
	if first >= end-1 {
		return 0, 0
	}
	return first, end - 1
}

// CountWeekReads is CountWeeks for a read under NoAxis with offsets, less the share that weekTotals save.
func (s *Snapshot) CountWeekReads(weeks cell.DayRange, offsets []cell.Day, stores Bitmap) int {
	lacksTotals := func(offset cell.Day) bool { return s.findPreparedOffset(offset) < 0 }
	count, t := s.CountWeeks(weeks), s.findWeekTotals(&Source{})
	first, last := s.findWeekBounds(t, weeks, stores, NoAxis)
	if first == last || slices.ContainsFunc(offsets, lacksTotals) {
		return count
	}
	savedCount := s.CountWeeks(cell.DayRange{First: t.bounds[first], Last: t.bounds[last] - 1})
	return min(count, count-savedCount*stores.Count()/len(s.Schema.Stores)+1)
}

// addWeekTotals is AddWeeks for the longest part of source.Days that has valid totals, which it returns. If there is
// none, it returns the empty range after those days.
func (r *Reader) addWeekTotals(read weekRead) (cell.DayRange, error) {
	t := r.findWeekTotals(&read.Source)
	first, last := r.findWeekBounds(t, read.Days, read.stores, read.axis)
	if first == last {
		return cell.DayRange{First: read.Days.Last + 1, Last: read.Days.Last}, nil
	}
	r.startRead(read.output, read.stores, read.columns, read.axis)
	r.period = r.periods[0] // Rebuilding it after damage invalidates all totals.
	totals := []signedPage{{len(t.bounds) - 2 - first, read.Sign}, {len(t.bounds) - 2 - last, -read.Sign}}
	r.finishRead(func() {
		for _, total := range totals[:min(2, len(t.bounds)-last)] {
			firstPage := total.index * countPages(t.columns.GetCount())
			r.queueRow(&t.rows, firstPage, r.getPlan(t.columns), read.lane*read.columns.Width, total.sign)
		}
	})
	added := cell.DayRange{First: t.bounds[first], Last: t.bounds[last] - 1}
	if r.err != nil || read.stores.Count() == len(r.Schema.Stores) {
		return added, r.err
	}
	others := AppendFirstIndexes(r.weekReader.otherStores[:0], len(r.Schema.Stores))
	r.weekReader.otherStores = others.setDifference(others, read.stores)
	read.stores, read.Sign = others, -read.Sign
	return added, r.addSingleWeeks(read, added)
}
