package coverage

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// cohort holds the stores of one shard that have one value. Most stores agree, so coverage decides whole cohorts.
type cohort[T comparable] struct {
	value  T
	stores sums.Bitmap
}

// statusCohorts divides the stores of a Status by each of its coverage inputs.
type statusCohorts struct {
	released    []cohort[int64]
	withholding []cohort[cell.DayRange]
}

// recordingStart determines the trading days of a store that precede its recording.
type recordingStart struct {
	firstDay cell.Day
	// schedule, whose classes start at 1, is zero if the store has recorded since it opened.
	schedule layout.StoreSchedule
	// ownIndex is 1 + the index of a store without a version or a record, which is a cohort of its own.
	ownIndex int32
}

// newStatusCohorts expects no release of a store that was removed before it sent anything. A gateway that has released
// anything can have recorded sales since.
func newStatusCohorts(l *layout.Layout, shard *layout.Shard, status *Status) *statusCohorts {
	return &statusCohorts{
		listCohorts(len(status.Versions), func(yield func(int, int64) bool) {
			for index, released := range status.ReleasedThrough {
				if status.isExpected(l, shard, index) && !yield(index, released) {
					return
				}
			}
		}),
		listCohorts(len(status.Versions), func(yield func(int, cell.DayRange) bool) {
			for days := range iterateRanges(status.Withholding, withholdingWidth, cell.MaxDay) {
				if !yield(int(days.storeIndex), cell.DayRange{First: days.first, Last: days.last}) {
					return
				}
			}
		}),
	}
}

// isExpected is false for a removed store without sales that has sent nothing, or has been purged.
func (s *Status) isExpected(l *layout.Layout, shard *layout.Shard, index int) bool {
	code := shard.Stores[index]
	return s.ReleasedThrough[index] != 0 && !l.Catalog.Stores[code].Retirement.IsPurged ||
		!isRemovedAndEmpty(l, code, cell.Day(s.FirstDays[index]))
}

// hasSameRecordings reports whether listRecordings gives the same for both statuses.
func (s *Status) hasSameRecordings(other *Status) bool {
	return slices.Equal(s.FirstDays, other.FirstDays) &&
		slices.EqualFunc(s.Versions, other.Versions, func(a, b uint64) bool { return (a == 0) == (b == 0) })
}

func listRecordings(shard *layout.Shard, firstDays []int32, versions []uint64) []cohort[recordingStart] {
	return listCohorts(len(versions), func(yield func(int, recordingStart) bool) {
		for index, firstDay := range firstDays {
			start := recordingStart{firstDay: cell.Day(firstDay)}
			if start.firstDay > shard.Schedules[index].Opened {
				start.schedule = shard.Schedules[index]
				start.schedule.Class++
			}
			if start.firstDay == noRecordedDay || versions[index] == 0 {
				start.ownIndex = int32(index) + 1
			}
			if !yield(index, start) {
				return
			}
		}
	})
}

// listUnreceivedDays returns the stores of each range of days that is not yet released, had trade before the recording
// began, or is withheld. A store that was removed before it sent anything has no such day.
func listUnreceivedDays(l *layout.Layout, shard *layout.Shard, status *Status) (unreceived []cohort[cell.DayRange]) {
	isExpected := func(index int) bool { return status.isExpected(l, shard, index) }
	for _, c := range status.getCohorts().released {
		for index, stores := range shard.IterateSchedules(c.stores, c.stores) {
			store := &l.StoreLayouts[shard.Stores[index]]
			days := cell.DayRange{First: max(store.Opened, store.GetDay(c.value)), Last: store.Closed}
			position := slices.IndexFunc(unreceived, func(c cohort[cell.DayRange]) bool { return c.value == days })
			if position >= 0 {
				addWords(unreceived[position].stores, stores)
			} else if days.First <= days.Last {
				unreceived = append(unreceived, cohort[cell.DayRange]{days, slices.Clone(stores)})
			}
		}
	}
	for _, c := range status.getRecordings() {
		for index := range c.stores.IterateStores {
			if c.value.schedule.Class > 0 && isExpected(index) {
				days := gapKey{first: c.value.schedule.Opened, last: c.value.firstDay - 1}
				visitTradingParts(l, shard.Stores[index], days, func(part gapKey) {
					days := cell.DayRange{First: part.first, Last: part.last}
					unreceived = append(unreceived, cohort[cell.DayRange]{days, c.stores})
				})
			}
			break // One store stands for its cohort.
		}
	}
	return append(unreceived, status.getCohorts().withholding...)
}

func newCohort[T comparable](value T, storeCount int) cohort[T] {
	return cohort[T]{value, make(sums.Bitmap, (storeCount+63)/64)}
}

// listCohorts groups store indexes by their values.
func listCohorts[T comparable](storeCount int, values iter.Seq2[int, T]) (cohorts []cohort[T]) {
	const searchedCount = 8 // Nearly all stores are in the first cohorts, where a search is faster than a map.
	laterPositions := map[T]int{}
	for storeIndex, value := range values {
		position := 0
		for position < min(len(cohorts), searchedCount) && cohorts[position].value != value {
			position++
		}
		if position == searchedCount {
			position = cmp.Or(laterPositions[value], len(cohorts))
			laterPositions[value] = position
		}
		if position == len(cohorts) {
			cohorts = append(cohorts, newCohort(value, storeCount))
		}
		cohorts[position].stores[storeIndex/64] |= 1 << (storeIndex % 64)
	}
	return cohorts
}

// iterateSelected yields the store indexes of the cohort that are in selected.
func (c *cohort[T]) iterateSelected(selected *layout.ShardSelection) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range min(len(c.stores), len(selected.All)) {
			for word := c.stores[index] & selected.All[index]; word != 0; word &= word - 1 {
				if !yield(64*index + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
