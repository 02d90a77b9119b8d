package coverage

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// caveatList collects the caveats that overlap the ranges of a scope.
type caveatList struct {
	ranges  []cell.DayRange
	caveats []layout.Caveat
}

// addCaveat skips a member that is nil.
func (l *caveatList) addCaveat(member *layout.StoreMember, kind wire.Caveat_Kind, first, last cell.Day) {
	if days := (cell.DayRange{First: first, Last: last}); member != nil && slices.ContainsFunc(l.ranges, days.Overlaps) {
		l.caveats = append(l.caveats, layout.Caveat{Group: member.Group, Kind: kind, Days: days})
	}
}

// ListMissingDays returns the caveats that the stores of scope have by their coverage. statuses is indexed by shard,
// and a store without one counts as unavailable. It reads no clock, so all nodes find the same.
func (t *Tracker) ListMissingDays(scope *layout.Scope, statuses []*Status, unavailable model.StoreSet) []layout.Caveat {
	list, gaps := &caveatList{ranges: scope.Ranges}, t.getGapIndex(statuses)
	for _, stores := range scope.Selection.Shards {
		status := statuses[stores.Code]
		for position := range stores.Members {
			member := &stores.Members[position]
			if status == nil || unavailable.Contains(t.layout.Shards[stores.Code].Stores[member.Index]) {
				list.addCaveat(member, layout.CaveatMissing, 0, cell.MaxDay)
			} else {
				t.addUnreportedDays(list, member, stores, status)
			}
		}
		if status == nil {
			continue
		}
		for days := range iterateRanges(status.Withholding, withholdingWidth, scope.Last) {
			list.addCaveat(stores.FindMember(days.storeIndex), layout.CaveatMissing, days.first, days.last)
		}
		for gap, codes := range gaps.shards[stores.Code].stores {
			for index := 0; index < len(codes) && gap.reason != wire.Gap_CLEARED_SILENCE; index++ {
				member := stores.FindMember(t.layout.StoreLayouts[codes[index]].IndexInShard)
				list.addCaveat(member, layout.CaveatMissing, gap.first, gap.last)
				if gap.reason == wire.Gap_NO_TRANSACTIONS {
					list.addCaveat(member, layout.CaveatSilent, gap.first, gap.last)
				}
			}
		}
	}
	return list.caveats
}

// addUnreportedDays adds a store's days before its recording began, and those from its first unreleased hour on.
func (t *Tracker) addUnreportedDays(
	list *caveatList, member *layout.StoreMember, stores *layout.ShardSelection, status *Status,
) {
	code := t.layout.Shards[stores.Code].Stores[member.Index]
	store, firstDay := &t.layout.StoreLayouts[code], cell.Day(status.FirstDays[member.Index])
	released := status.ReleasedThrough[member.Index]
	if isRemovedAndEmpty(t.layout, code, firstDay) && released == 0 {
		return
	}
	list.addCaveat(member, layout.CaveatMissing, max(store.Opened, store.GetDay(released)), store.Closed)
	visitTradingParts(t.layout, code, gapKey{last: firstDay - 1}, func(part gapKey) {
		list.addCaveat(member, layout.CaveatMissing, part.first, part.last)
	})
}

func (s *Status) addCaveat(storeIndex int32, caveat *wire.Caveat) {
	var flag int32
	if caveat.IsUnconditional {
		flag = 1
	}
	s.gaps.caveats = append(s.gaps.caveats,
		storeIndex, caveat.First, caveat.Last, int32(caveat.Product), flag,
		int32(caveat.CompleteMembers), int32(caveat.CompleteMembers>>32), max(0, int32(caveat.Kind)))
}

// HasUnlinkedReturns reports whether any store of statuses has a caveat of unlinked or lost returns. Only those kinds
// concern a total without a filter, and few stores have them, so most queries need no list of caveats.
func HasUnlinkedReturns(statuses []*Status) bool {
	for _, status := range statuses {
		for index := caveatWidth - 1; status != nil && index < len(status.gaps.caveats); index += caveatWidth {
			kind := wire.Caveat_Kind(status.gaps.caveats[index])
			if kind == wire.Caveat_UNLINKED_RETURNS || kind == wire.Caveat_LOST_RETURNS {
				return true
			}
		}
	}
	return false
}

// ListReportedCaveats returns the caveats in the summaries of the available stores of scope.
func (t *Tracker) ListReportedCaveats(
	scope *layout.Scope, statuses []*Status, unavailable model.StoreSet,
) (caveats []layout.Caveat) {
	for _, stores := range scope.Selection.Shards {
		if statuses[stores.Code] == nil {
			continue
		}
		for entry := range slices.Chunk(statuses[stores.Code].gaps.caveats, caveatWidth) {
			days, member := cell.DayRange{First: cell.Day(entry[1]), Last: cell.Day(entry[2])}, stores.FindMember(entry[0])
			if member != nil && slices.ContainsFunc(scope.Ranges, days.Overlaps) &&
				!unavailable.Contains(t.layout.Shards[stores.Code].Stores[entry[0]]) {
				caveats = append(caveats, layout.Caveat{
					Group: member.Group, Days: days,
					Product: cell.Product(entry[3]), IsUnconditional: entry[4] != 0, Kind: wire.Caveat_Kind(entry[7]),
					CompleteMembers: uint64(uint32(entry[5])) | uint64(entry[6])<<32,
				})
			}
		}
	}
	return caveats
}
