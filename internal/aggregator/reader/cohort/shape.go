package cohort

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// maxHourlyDays is the number of days, up to today, whose presets have sums by hour.
	maxHourlyDays = 2 * cell.DaysPerWeek
	// maxZoneLag bounds the number of days by which a store's current day precedes the chain's.
	maxZoneLag = 2
	// singleDayCount is the number of a source's last days that are segments by themselves: today and tomorrow. Most
	// changes are of those, and need no second row in the series.
	singleDayCount = 2
)

// listPresets returns the presets of each of days as today, and their scope.
func listPresets(catalog *chain.Catalog, days ...cell.Day) (sums.Presets, sums.Scope) {
	presets, firstHourlyDays := sums.Presets{}, map[cell.Day]cell.Day{}
	for _, today := range days {
		for offset, ranges := range layout.ListPresetComparisons(catalog, today) {
			presets[offset] = append(presets[offset], ranges...)
			for _, preset := range ranges {
				if first, found := firstHourlyDays[offset]; preset.First > today-maxHourlyDays && (!found || preset.First < first) {
					firstHourlyDays[offset] = preset.First
				}
			}
		}
	}
	all := sums.OffsetDays{Days: presets.GetDays(0), FirstHourlyDay: cell.MaxDay + 1}
	scope := sums.Scope{WeekStart: catalog.GetWeekStart(cell.DaysPerWeek), FirstRecentDay: slices.Min(days) - maxZoneLag}
	for _, offset := range slices.Sorted(maps.Keys(presets)) {
		o := sums.OffsetDays{Offset: offset, Days: presets.GetDays(offset), FirstHourlyDay: cell.MaxDay + 1}
		if first, found := firstHourlyDays[offset]; found {
			o.FirstHourlyDay = first
		}
		all.Days.First = min(all.Days.First, o.Days.First-offset)
		all.FirstHourlyDay = min(all.FirstHourlyDay, o.FirstHourlyDay)
		scope.Offsets = append(scope.Offsets, o)
	}
	if len(presets) > 0 {
		scope.Offsets = slices.Insert(scope.Offsets, 0, all)
	}
	return presets, scope
}

// shape says which sums a generation holds. It follows from a catalog and today, and never from a query. It has
// tomorrow's presets too, so it serves while the next day's generation loads.
type shape struct {
	today      cell.Day
	scope      sums.Scope
	columns    *sums.Columns
	membership *membership
	sources    []sourceShape
	// sourceIndexes holds 1 + an index into sources, or 0, by element of scope.Offsets and by encodeSourceKind.
	sourceIndexes [][sourceKindCount]int16
	// digest is equal for shapes whose packed sums can be added. sourceDigest leaves out the cohorts.
	digest, sourceDigest uint64
}

// sourceShape says which rows one source has in each cohort.
type sourceShape struct {
	sums.SourceID
	index, offsetIndex int
	// bounds ascends from days.First to days.Last+1, and so divides days into segments.
	days   cell.DayRange
	bounds []cell.Day
	// hourlyDays ascends.
	hourlyDays []cell.Day
	// packedColumns has the columns of the packed sums, without and with products.
	packedColumns [2]*sums.ColumnList
}

const sourceKindCount = 4 * (int(sums.CountedPairs) + 1)

// encodeSourceKind numbers the sources of one offset.
func encodeSourceKind(id sums.SourceID) int {
	return 4*int(id.Kind) + 2*convertToInt(id.IsEarlier) + convertToInt(id.IsWeekly)
}

func convertToInt(isSet bool) int {
	if isSet {
		return 1
	}
	return 0
}

func newShape(c *catalog, today cell.Day) *shape {
	s := &shape{today: today, columns: c.Columns, membership: c.getMembership()}
	var presets sums.Presets
	presets, s.scope = listPresets(c.Catalog, today, today+1)
	s.sourceIndexes = make([][sourceKindCount]int16, len(s.scope.Offsets))
	for offsetIndex, o := range s.scope.Offsets {
		for _, id := range sums.ListSources(o.Offset) {
			source := sourceShape{SourceID: id, index: len(s.sources), offsetIndex: offsetIndex, days: o.Days}
			source.bounds = s.listBounds(presets, &source)
			for day := o.Days.First; day <= o.Days.Last && !id.IsWeekly; day++ {
				if s.scope.IsHourly(offsetIndex, day) {
					source.hourlyDays = append(source.hourlyDays, day)
				}
			}
			source.packedColumns = [...]*sums.ColumnList{
				c.Columns.ListPackedColumns(id, false), c.Columns.ListPackedColumns(id, true),
			}
			s.sources = append(s.sources, source)
			s.sourceIndexes[offsetIndex][encodeSourceKind(id)] = int16(len(s.sources))
		}
	}
	s.sourceDigest = xxh3.Hash(fmt.Append(nil, s.scope, presets, c.Columns.Fingerprint))
	s.digest = xxh3.HashSeed(fmt.Append(nil, s.membership.cohorts), s.sourceDigest)
	return s
}

// listBounds returns the ends of the ranges that the presets read from source.
func (s *shape) listBounds(presets sums.Presets, source *sourceShape) []cell.Day {
	var bounds []cell.Day
	addRanges := func(ranges []cell.DayRange, shift cell.Day) {
		for _, days := range ranges {
			if source.IsWeekly {
				days = s.selectWholeWeeks(days)
			}
			if days.First <= days.Last {
				bounds = append(bounds, days.First-shift, days.Last+1-shift)
			}
		}
	}
	addRanges(presets.ListRanges(source.Offset), 0)
	for shift, ranges := range presets {
		if source.Offset == 0 {
			addRanges(ranges, shift)
		}
	}
	for day := source.getSeriesEnd(); day <= source.days.Last+1; day++ {
		bounds = append(bounds, day)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(bounds, source.days.First))))
}

// selectWholeWeeks returns the weeks within days, which may be none.
func (s *shape) selectWholeWeeks(days cell.DayRange) cell.DayRange {
	return cell.DayRange{
		First: s.scope.GetWeekStart(days.First + cell.DaysPerWeek - 1), Last: s.scope.GetWeekStart(days.Last+1) - 1,
	}
}

// findSource returns nil if the shape lacks id.
func (s *shape) findSource(id sums.SourceID) *sourceShape {
	if offsetIndex := s.scope.FindOffset(id.Offset); offsetIndex >= 0 {
		if index := s.sourceIndexes[offsetIndex][encodeSourceKind(id)]; index > 0 {
			return &s.sources[index-1]
		}
	}
	return nil
}

// getSeriesEnd returns the first day that is read from its segment, and not from the series.
func (s *sourceShape) getSeriesEnd() cell.Day { return max(s.days.First, s.days.Last+1-singleDayCount) }

// countSeries returns the number of packed series of a cohort that has them.
func (s *sourceShape) countSeries() int { return countTables(int(s.getSeriesEnd() - s.days.First)) }

func countTables(rowCount int) int { return (rowCount + sums.PackedLanes - 1) / sums.PackedLanes }

// findSegments returns the half-open range of the segments within days.
func (s *sourceShape) findSegments(days cell.DayRange) (first, end int) {
	first, _ = slices.BinarySearch(s.bounds, days.First)
	end, _ = slices.BinarySearch(s.bounds, days.Last+2)
	return first, end - 1
}

// hasProducts reports whether a cohort has every column of the source, those of later catalogs included.
func (s *sourceShape) hasProducts(cohort *layout.Cohort) bool {
	return cohort.HasProducts && s.HasProducts()
}

func (s *sourceShape) getPackedColumns(cohort *layout.Cohort) *sums.ColumnList {
	return s.packedColumns[convertToInt(cohort.HasProducts)]
}

// grain selects the totals, the series or the hours of a source.
type grain uint8

const (
	segmentGrain grain = iota
	dayGrain
	hourGrain
	grainCount
)

// findRow returns the row of c, or -1 if g has none. A row is a segment, a day, or a slot of an hourly day.
func (s *sourceShape) findRow(c *change, g grain) int {
	switch {
	case !s.days.Contains(c.day):
	case g == hourGrain:
		if index, isHourly := slices.BinarySearch(s.hourlyDays, c.day); isHourly && int(c.slot) < sums.SlotCount {
			return index*sums.PackedLanes + int(c.slot)
		}
	case c.isOnlyHourly:
	case g == segmentGrain:
		next, _ := slices.BinarySearch(s.bounds, c.day+1)
		return next - 1
	case c.day < s.getSeriesEnd():
		return int(c.day - s.days.First)
	}
	return -1
}
