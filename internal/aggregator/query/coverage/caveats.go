package coverage

import (
	"cmp"
	"slices"
	"sort"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// Once model.Caveats.UnverifiedDays has this many entries, it takes no further store. A year of weekly restarts in
// 24,000 stores would have over a million.
const (
	maxUnverifiedRanges         = 256
	maxDetailedUnverifiedRanges = 32_768
)

// caveatIndex divides the caveats of a gapList by kind.
type caveatIndex struct {
	unverified, unallocatedReplay timeline
	// productCaveats holds the other entries.
	productCaveats []int32
}

var emptyCaveatIndex caveatIndex

func (g *gapList) getCaveatIndex() *caveatIndex {
	if g.indexCaveats == nil {
		return &emptyCaveatIndex
	}
	return g.indexCaveats()
}

func newCaveatIndex(caveats []int32) *caveatIndex {
	var unverified, replayed []storeRange
	var others []int32
	for entry := range slices.Chunk(caveats, caveatWidth) {
		days := storeRange{storeIndex: entry[0], first: cell.Day(entry[1]), last: cell.Day(entry[2])}
		switch kind := wire.Caveat_Kind(entry[7]); {
		case kind.IsUnverified():
			unverified = append(unverified, days)
		case kind == wire.Caveat_UNALLOCATED_REPLAY:
			replayed = append(replayed, days)
		default:
			others = append(others, entry...)
		}
	}
	return &caveatIndex{newTimeline(unverified), newTimeline(replayed), others}
}

// listCaveats returns querypb.GapList.Caveats for summaries, which are aligned with codes. Most releases change
// no caveat, so it then returns the list of previous, which may be nil, without a copy.
func listCaveats(
	catalog *chain.Catalog, codes []chain.StoreCode, summaries []*wire.Summary, previous *Status,
) (entries []int32, isUnchanged bool) {
	var old, current []int32
	if previous != nil {
		old, isUnchanged = previous.gaps.caveats, true
	}
	for index, start, end := 0, 0, 0; index < len(summaries); index, start = index+1, end {
		end += caveatWidth * sort.Search((len(old)-start)/caveatWidth, func(entry int) bool {
			return int(old[start+entry*caveatWidth]) > index
		})
		storeEntries := old[start:end]
		if previous == nil || summaries[index] != previous.summaries[index] {
			adjusted := clearing.AdjustSummary(summaries[index], &catalog.Stores[codes[index]])
			current = appendCaveats(current[:0], int32(index), adjusted.GetCaveats()...)
			if isUnchanged && !slices.Equal(current, storeEntries) {
				entries, isUnchanged = append(make([]int32, 0, len(old)+len(current)), old[:start]...), false
			}
			storeEntries = current
		}
		if !isUnchanged {
			entries = append(entries, storeEntries...)
		}
	}
	if isUnchanged {
		return old, true
	}
	return entries, false
}

func appendCaveats(entries []int32, storeIndex int32, caveats ...*wire.Caveat) []int32 {
	for _, caveat := range caveats {
		var flag int32
		if caveat.IsUnconditional {
			flag = 1
		}
		entries = append(entries, storeIndex, caveat.First, caveat.Last, int32(caveat.Product), flag,
			int32(caveat.CompleteMembers), int32(caveat.CompleteMembers>>32), max(0, int32(caveat.Kind)))
	}
	return entries
}

// ListProductCaveats implements layout.Doubts.
func (v *View) ListProductCaveats(scope *layout.Scope) (caveats []layout.Caveat) {
	caveats = v.listUnreportedCaveats(scope)
	for _, stores := range scope.Selection.Shards {
		if !v.hasCaveats || v.statuses[stores.Code] == nil {
			continue
		}
		for entry := range slices.Chunk(v.statuses[stores.Code].gaps.getCaveatIndex().productCaveats, caveatWidth) {
			days, member := cell.DayRange{First: cell.Day(entry[1]), Last: cell.Day(entry[2])}, stores.FindMember(entry[0])
			if member != nil && slices.ContainsFunc(scope.Ranges, days.Overlaps) &&
				!v.unavailable.Contains(v.layout.Shards[stores.Code].Stores[entry[0]]) {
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

// listUnreportedCaveats returns every negative part for the days before the chain's bounds_from. Their gateways
// reported none, and their cells cannot show one.
func (v *View) listUnreportedCaveats(scope *layout.Scope) (caveats []layout.Caveat) {
	days := cell.DayRange{Last: v.layout.Catalog.BoundsFrom - 1}
	if days.Last < 0 || !slices.ContainsFunc(scope.Ranges, days.Overlaps) {
		return nil
	}
	for group := range scope.Selection.GroupStores {
		for _, kind := range wire.NegativePartKinds {
			caveats = append(caveats, layout.Caveat{
				Group: uint32(group), Days: days, Product: cell.RestOfStore, IsUnconditional: true, Kind: kind,
			})
		}
	}
	return caveats
}

// addFlaggedStores adds to list the stores of scope that have flag in any of its ranges, and reports whether one has.
func (v *View) addFlaggedStores(list *model.StoreSet, scope *layout.Scope, flag layout.DayFlag) (found bool) {
	for _, stores := range scope.Selection.Shards {
		flagged := v.findFlaggedStores(stores, flag, scope.Ranges)
		v.layout.Shards[stores.Code].AddCodes(list, flagged)
		found = found || flagged != nil
	}
	return found
}

// listUnverifiedDays returns model.Caveats.UnverifiedDays for the unverified stores of answers.
func (v *View) listUnverifiedDays(answers []Answer, unverified model.StoreSet) (entries []model.StoreDays) {
	limit := maxUnverifiedRanges
	if slices.ContainsFunc(answers, func(a Answer) bool { return a.HasDetails }) {
		limit = maxDetailedUnverifiedRanges
	}
	var ranges []cell.DayRange
	for code := range unverified.IterateCodes() {
		if len(entries) >= limit {
			break
		}
		ranges = ranges[:0]
		for index := range answers {
			if scope := &answers[index].Scope; scope.Selection.StoreSet.Contains(code) {
				ranges = append(ranges, scope.Ranges...)
			}
		}
		slices.SortFunc(ranges, func(a, b cell.DayRange) int { return cmp.Compare(a.First, b.First) })
		store, id := &v.layout.StoreLayouts[code], v.layout.Catalog.Stores[code].ID
		index := v.statuses[store.Shard].gaps.getCaveatIndex()
		for _, days := range index.unverified.listDays(int(store.IndexInShard), slices.Compact(ranges)) {
			entries = append(entries, model.StoreDays{Store: id, From: days.First.String(), To: days.Last.String()})
		}
	}
	return entries
}
