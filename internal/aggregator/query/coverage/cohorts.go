package coverage

import (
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
	recordings  []cohort[recordingStart]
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

func newStatusCohorts(shard *layout.Shard, status *Status) *statusCohorts {
	return &statusCohorts{
		listCohorts(slices.All(status.ReleasedThrough)),
		listCohorts(func(yield func(int, recordingStart) bool) {
			for index, firstDay := range status.FirstDays {
				start := recordingStart{firstDay: cell.Day(firstDay)}
				if start.firstDay > shard.Schedules[index].Opened {
					start.schedule = shard.Schedules[index]
					start.schedule.Class++
				}
				if start.firstDay == noRecordedDay || status.Versions[index] == 0 {
					start.ownIndex = int32(index) + 1
				}
				if !yield(index, start) {
					return
				}
			}
		}),
		listCohorts(func(yield func(int, cell.DayRange) bool) {
			for days := range iterateRanges(status.Withholding, withholdingWidth, cell.MaxDay) {
				if !yield(int(days.storeIndex), cell.DayRange{First: days.first, Last: days.last}) {
					return
				}
			}
		}),
	}
}

// listCohorts groups store indexes by their values.
func listCohorts[T comparable](values iter.Seq2[int, T]) (cohorts []cohort[T]) {
	positions, position := map[T]int{}, 0
	for storeIndex, value := range values {
		if len(cohorts) == 0 || cohorts[position].value != value {
			var found bool
			position, found = positions[value]
			if !found {
				position, positions[value] = len(cohorts), len(cohorts)
				cohorts = append(cohorts, cohort[T]{value: value})
			}
		}
		cohorts[position].stores.Add(storeIndex)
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
