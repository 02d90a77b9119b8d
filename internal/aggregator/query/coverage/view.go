package coverage

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// View implements layout.Doubts on one status of each shard. It reads no clock, so all nodes find the same. It
// is not safe for concurrent use.
type View struct {
	layout      *layout.Layout
	statuses    []*Status
	unavailable model.StoreSet
	getGapIndex func() *gapIndex
	hasCaveats  bool
	flagged     sums.Bitmap // The buffer of findFlaggedStores.
}

// NewView takes statuses by shard. A store without one counts as unavailable.
func (t *Tracker) NewView(statuses []*Status, unavailable model.StoreSet) *View {
	return &View{
		t.layout, statuses, unavailable, sync.OnceValue(func() *gapIndex { return t.getGapIndex(statuses) }),
		slices.ContainsFunc(statuses, func(s *Status) bool { return s != nil && len(s.gaps.caveats) > 0 }), nil,
	}
}

func (v *View) mayHaveFlag(flag layout.DayFlag) bool {
	return v.hasCaveats || flag == layout.FlagMissing || flag == layout.FlagSilent
}

// NewFlagTest implements layout.Doubts. It reads a shard only when a call needs it, so the cost of a ranking by store
// follows its rows.
func (v *View) NewFlagTest(selection *layout.Selection, flag layout.DayFlag, ranges []cell.DayRange) layout.FlagTest {
	hasFlag := func(stores *layout.ShardSelection) bool { return v.findFlaggedStores(stores, flag, ranges) != nil }
	switch {
	case !v.mayHaveFlag(flag), !slices.ContainsFunc(selection.Shards, hasFlag):
		return nil
	case len(selection.GroupStores) == 1:
		return func(int) bool { return true }
	case len(selection.GroupStores) == selection.StoreSet.Count():
		flagged, isRead := make([]sums.Bitmap, len(v.statuses)), make([]bool, len(v.statuses))
		return func(group int) bool {
			store := &v.layout.StoreLayouts[selection.GroupStores[group]]
			if shard := store.Shard; !isRead[shard] {
				flagged[shard] = slices.Clone(v.findFlaggedStores(selection.FindShard(shard), flag, ranges))
				isRead[shard] = true
			}
			return flagged[store.Shard].Contains(int(store.IndexInShard))
		}
	}
	var groups sums.Bitmap
	unread := selection.Shards
	return func(group int) bool {
		for ; len(unread) > 0 && !groups.Contains(group); unread = unread[1:] {
			classes := unread[0].Classes
			if len(classes) == 1 && groups.Contains(int(classes[0].Group)) {
				continue
			}
			flagged := v.findFlaggedStores(unread[0], flag, ranges)
			for index := 0; index < len(classes) && flagged != nil; index++ {
				if hasCommonStore(flagged, classes[index].Stores) {
					groups.Add(int(classes[index].Group))
				}
			}
		}
		return groups.Contains(group)
	}
}

// findFlaggedStores returns those of stores that have flag on a day of ranges, or nil. An unavailable store has
// layout.FlagMissing on every day, and no other flag. The result is valid until the next call.
func (v *View) findFlaggedStores(
	stores *layout.ShardSelection, flag layout.DayFlag, ranges []cell.DayRange,
) sums.Bitmap {
	if !v.mayHaveFlag(flag) {
		return nil
	}
	v.flagged = append(v.flagged[:0], make(sums.Bitmap, len(stores.All))...)
	flagged, status := v.flagged, v.statuses[stores.Code]
	var available sums.Bitmap
	if status != nil {
		available = v.layout.RemoveStores(stores, v.unavailable).All
		for _, days := range ranges {
			v.addShardStores(flagged, stores.Code, flag, days)
		}
	}
	var union uint64
	for index, selected := range stores.All {
		var availableWord uint64
		if index < len(available) {
			availableWord = available[index]
		}
		flagged[index] &= availableWord
		if flag == layout.FlagMissing {
			flagged[index] |= selected &^ availableWord
		}
		union |= flagged[index]
	}
	if union == 0 {
		return nil
	}
	return flagged
}

// addShardStores adds to flagged the stores of a shard with a status that have flag on any of days.
func (v *View) addShardStores(flagged sums.Bitmap, shard chain.ShardCode, flag layout.DayFlag, days cell.DayRange) {
	switch status := v.statuses[shard]; flag {
	case layout.FlagUnverified:
		status.gaps.getCaveatIndex().unverified.addStores(flagged, days)
	case layout.FlagUnallocatedReplay:
		status.gaps.getCaveatIndex().unallocatedReplay.addStores(flagged, days)
	case layout.FlagSilent:
		v.getGapIndex().shards[shard].silent.addStores(flagged, days)
	case layout.FlagMissing:
		v.getGapIndex().shards[shard].missing.addStores(flagged, days)
		for _, c := range status.getUnreceivedDays() {
			if c.value.Overlaps(days) {
				addWords(flagged, c.stores)
			}
		}
	}
}

func hasCommonStore(a, b sums.Bitmap) bool {
	for index := range min(len(a), len(b)) {
		if a[index]&b[index] != 0 {
			return true
		}
	}
	return false
}
