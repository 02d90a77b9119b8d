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

func getCaveatKind(entry []int32) wire.Caveat_Kind { return wire.Caveat_Kind(entry[caveatWidth-1]) }

// selectProductCaveats returns the entries of caveats that are no layout.DayFlag.
func selectProductCaveats(caveats []int32) (entries []int32) {
	for entry := range slices.Chunk(caveats, caveatWidth) {
		if kind := getCaveatKind(entry); !kind.IsUnverified() && kind != wire.Caveat_UNALLOCATED_REPLAY {
			entries = append(entries, entry...)
		}
	}
	return entries
}

// findStoreEntries returns the entries of the store indexes from start to end, exclusive. An entry has width elements,
// and they ascend by the first, which is the store index.
func findStoreEntries(entries []int32, width, start, end int) []int32 {
	findOffset := func(storeIndex int) int {
		isReached := func(entry int) bool { return int(entries[entry*width]) >= storeIndex }
		return width * sort.Search(len(entries)/width, isReached)
	}
	return entries[findOffset(start):findOffset(end)]
}

// listCaveats returns Status.caveats for summaries, which are aligned with codes. Most releases change
// no caveat, so it then returns the list of previous, which may be nil, without a copy.
func listCaveats(
	catalog *chain.Catalog, codes []chain.StoreCode, summaries []*wire.Summary, previous *Status,
) (entries []int32, isUnchanged bool) {
	var old, current []int32
	if previous != nil {
		old, isUnchanged = previous.caveats, true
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
		if v.statuses[stores.Code] == nil {
			continue
		}
		for entry := range slices.Chunk(v.statuses[stores.Code].productCaveats, caveatWidth) {
			days, member := getEntryDays(entry), stores.FindMember(entry[0])
			if member != nil && slices.ContainsFunc(scope.Ranges, days.Overlaps) &&
				!v.unavailable.Contains(v.layout.Shards[stores.Code].Stores[entry[0]]) {
				caveats = append(caveats, layout.Caveat{
					Group: member.Group, Days: days,
					Product: cell.Product(entry[3]), IsUnconditional: entry[4] != 0, Kind: getCaveatKind(entry),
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

// listUnverifiedDays returns model.Caveats.UnverifiedDays for the unverified stores of answers.
func (v *View) listUnverifiedDays(answers []Answer, unverified model.StoreSet) (entries []model.StoreDays) {
	limit := maxUnverifiedRanges
	if slices.ContainsFunc(answers, func(a Answer) bool { return a.HasDetails }) {
		limit = maxDetailedUnverifiedRanges
	}
	var ranges, parts []cell.DayRange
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
		parts = v.appendUnverifiedParts(parts[:0], code, mergeRanges(ranges))
		for _, days := range mergeRanges(parts) {
			id := v.layout.Catalog.Stores[code].ID
			entries = append(entries, model.StoreDays{Store: id, From: days.First.String(), To: days.Last.String()})
		}
	}
	return entries
}

// appendUnverifiedParts appends the unverified days of a store in ranges.
func (v *View) appendUnverifiedParts(
	parts []cell.DayRange, code chain.StoreCode, ranges []cell.DayRange,
) []cell.DayRange {
	store := &v.layout.StoreLayouts[code]
	storeIndex := int(store.IndexInShard)
	caveats := findStoreEntries(v.statuses[store.Shard].caveats, caveatWidth, storeIndex, storeIndex+1)
	for _, read := range ranges {
		for offset := 0; offset < len(caveats); offset += caveatWidth {
			entry := caveats[offset:][:caveatWidth]
			if days := getEntryDays(entry); days.Overlaps(read) && getCaveatKind(entry).IsUnverified() {
				parts = append(parts, cell.DayRange{First: max(days.First, read.First), Last: min(days.Last, read.Last)})
			}
		}
	}
	return parts
}

// mergeRanges returns the maximal ranges of the days of ranges, ascending. It overwrites ranges.
func mergeRanges(ranges []cell.DayRange) []cell.DayRange {
	slices.SortFunc(ranges, func(a, b cell.DayRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:0]
	for _, days := range ranges {
		if last := len(merged) - 1; last >= 0 && days.First <= merged[last].Last+1 {
			merged[last].Last = max(merged[last].Last, days.Last)
		} else {
			merged = append(merged, days)
		}
	}
	return merged
}
