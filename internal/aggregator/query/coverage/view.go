package coverage

import (
	"iter"
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// View implements layout.Doubts on one status of each shard. It reads no clock, so all nodes find the same.
type View struct {
	layout      *layout.Layout
	statuses    []*Status
	unavailable model.StoreSet
	getGapIndex func() *gapIndex
}

// NewView takes statuses by shard. A store without one counts as unavailable.
func (t *Tracker) NewView(statuses []*Status, unavailable model.StoreSet) *View {
	return &View{t.layout, statuses, unavailable, sync.OnceValue(func() *gapIndex { return t.getGapIndex(statuses) })}
}

// FindFlaggedGroups implements layout.Doubts.
func (v *View) FindFlaggedGroups(
	selection *layout.Selection, flag layout.DayFlag, ranges []cell.DayRange,
) (groups sums.Bitmap) {
	remainingCount := len(selection.GroupStores)
	for stores, flagged := range v.iterateFlaggedStores(selection, flag, ranges) {
		for index := range flagged.IterateStores {
			if group := int(stores.FindMember(int32(index)).Group); !groups.Contains(group) {
				groups.Add(group)
				remainingCount--
			}
			if remainingCount == 0 {
				return groups
			}
		}
	}
	return groups
}

// iterateFlaggedStores yields each shard in which selected stores have flag on a day of ranges, with those stores. The
// bitmap is valid until the next shard. An unavailable store has layout.FlagMissing on every day, and no other flag.
func (v *View) iterateFlaggedStores(
	selection *layout.Selection, flag layout.DayFlag, ranges []cell.DayRange,
) iter.Seq2[*layout.ShardSelection, sums.Bitmap] {
	return func(yield func(*layout.ShardSelection, sums.Bitmap) bool) {
		var flagged sums.Bitmap
		var latestEnd int64
		if flag == layout.FlagMissing {
			latestEnd = computeLatestEnd(selection.Calendars, ranges)
		}
		for _, stores := range selection.Shards {
			flagged = append(flagged[:0], make(sums.Bitmap, len(stores.All))...)
			var available sums.Bitmap
			if v.statuses[stores.Code] != nil {
				available = v.layout.RemoveStores(stores, v.unavailable).All
				for _, days := range ranges {
					v.addShardStores(flagged, stores, flag, days, latestEnd)
				}
			}
			for index, selected := range stores.All {
				var availableWord uint64
				if index < len(available) {
					availableWord = available[index]
				}
				flagged[index] &= availableWord
				if flag == layout.FlagMissing {
					flagged[index] |= selected &^ availableWord
				}
			}
			if slices.ContainsFunc(flagged, func(word uint64) bool { return word != 0 }) && !yield(stores, flagged) {
				return
			}
		}
	}
}

// computeLatestEnd returns the Unix time by which ranges have ended in all of calendars.
func computeLatestEnd(calendars []*layout.Calendar, ranges []cell.DayRange) (end int64) {
	var last cell.Day
	for _, days := range ranges {
		last = max(last, days.Last)
	}
	for _, calendar := range calendars {
		end = max(end, calendar.ComputeDayEnd(last))
	}
	return end
}

// addShardStores adds to flagged the stores of a shard with a status that have flag on any of days.
func (v *View) addShardStores(
	flagged sums.Bitmap, stores *layout.ShardSelection, flag layout.DayFlag, days cell.DayRange, latestEnd int64,
) {
	switch status := v.statuses[stores.Code]; flag {
	case layout.FlagUnverified:
		status.gaps.getCaveatIndex().unverified.addStores(flagged, days)
	case layout.FlagUnallocatedReplay:
		status.gaps.getCaveatIndex().unallocatedReplay.addStores(flagged, days)
	case layout.FlagSilent:
		v.getGapIndex().shards[stores.Code].silent.addStores(flagged, days)
	case layout.FlagMissing:
		v.getGapIndex().shards[stores.Code].missing.addStores(flagged, days)
		for _, c := range status.getCohorts().withholding {
			if c.value.Overlaps(days) {
				addWords(flagged, c.stores)
			}
		}
		v.addUnreleasedStores(flagged, stores, days, latestEnd)
		v.addUnrecordedStores(flagged, stores, days)
	}
}

// isExpected is false for a store that was removed before it sent anything.
func (v *View) isExpected(stores *layout.ShardSelection, index int) bool {
	status, code := v.statuses[stores.Code], v.layout.Shards[stores.Code].Stores[index]
	return status.ReleasedThrough[index] != 0 || !isRemovedAndEmpty(v.layout, code, cell.Day(status.FirstDays[index]))
}

// addUnreleasedStores adds the stores that have an hour of days still to release. days end by the Unix time latestEnd.
func (v *View) addUnreleasedStores(
	flagged sums.Bitmap, stores *layout.ShardSelection, days cell.DayRange, latestEnd int64,
) {
	for _, c := range v.statuses[stores.Code].getCohorts().released {
		if c.value >= latestEnd {
			continue
		}
		for index := range c.iterateSelected(stores) {
			store := &v.layout.StoreLayouts[v.layout.Shards[stores.Code].Stores[index]]
			if !flagged.Contains(index) && v.isExpected(stores, index) &&
				days.Overlaps(cell.DayRange{First: max(store.Opened, store.GetDay(c.value)), Last: store.Closed}) {
				flagged.Add(index)
			}
		}
	}
}

// addUnrecordedStores adds the stores that traded on any of days before their recording began.
func (v *View) addUnrecordedStores(flagged sums.Bitmap, stores *layout.ShardSelection, days cell.DayRange) {
	for _, c := range v.statuses[stores.Code].getCohorts().firstDays {
		unrecorded := gapKey{first: days.First, last: min(days.Last, cell.Day(c.value)-1)}
		if unrecorded.first > unrecorded.last {
			continue
		}
		for index := range c.iterateSelected(stores) {
			code := v.layout.Shards[stores.Code].Stores[index]
			if !flagged.Contains(index) && v.isExpected(stores, index) {
				visitTradingParts(v.layout, code, unrecorded, func(gapKey) { flagged.Add(index) })
			}
		}
	}
}
