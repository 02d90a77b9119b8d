package coverage

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// gapIndex holds the gaps that the stores have reported, grouped by days and reason. Gaps accumulate with the history
// but rarely change, so all queries share it. It is immutable.
type gapIndex struct {
	shards []shardGaps // By shard code.
	groups []GapGroup  // In the order of compareGapGroups.
}

type shardGaps struct {
	// fingerprint is that of the gapList that stores is built from.
	fingerprint uint64
	stores      storesByGap
	// missing and silent hold the store-days that these gaps give layout.FlagMissing and layout.FlagSilent.
	missing, silent timeline
}

func newShardGaps(l *layout.Layout, fingerprint uint64, stores storesByGap) shardGaps {
	var missing, silent []storeRange
	for gap, codes := range stores {
		for _, code := range codes {
			days := storeRange{storeIndex: l.StoreLayouts[code].IndexInShard, first: gap.first, last: gap.last}
			if gap.reason != wire.Gap_CLEARED_SILENCE {
				missing = append(missing, days)
			}
			if gap.reason == wire.Gap_NO_TRANSACTIONS {
				silent = append(silent, days)
			}
		}
	}
	return shardGaps{fingerprint, stores, newTimeline(missing), newTimeline(silent)}
}

// getGapIndex returns an index with the gaps of statuses, which is indexed by shard. Its gaps for a shard without a
// status are those of any earlier snapshot.
func (t *Tracker) getGapIndex(statuses []*Status) *gapIndex {
	cached := t.gapIndex.Load()
	var staleShards []chain.ShardCode
	for shard, status := range statuses {
		if status != nil && status.gaps.fingerprint != cached.shards[shard].fingerprint {
			staleShards = append(staleShards, chain.ShardCode(shard))
		}
	}
	if len(staleShards) == 0 {
		return cached
	}
	index, isChanged := &gapIndex{shards: slices.Clone(cached.shards)}, map[gapKey]bool{}
	for _, shard := range staleShards {
		gaps := statuses[shard].gaps
		previous, current := cached.shards[shard].stores, groupShardGaps(t.layout, shard, gaps)
		index.shards[shard] = newShardGaps(t.layout, gaps.fingerprint, current)
		for _, stores := range []storesByGap{previous, current} {
			for gap := range stores {
				if !slices.Equal(previous[gap], current[gap]) {
					isChanged[gap] = true
				}
			}
		}
	}
	index.groups = slices.DeleteFunc(slices.Clone(cached.groups), func(g GapGroup) bool { return isChanged[g.getKey()] })
	for gap := range isChanged {
		index.addGroup(gap)
	}
	slices.SortFunc(index.groups, compareGapGroups)
	t.gapIndex.Store(index)
	return index
}

// addGroup appends the group of gap, unless no shard has it.
func (x *gapIndex) addGroup(gap gapKey) {
	var codes model.StoreSet
	for _, shard := range x.shards {
		for _, code := range shard.stores[gap] {
			codes.Add(code)
		}
	}
	if len(codes) > 0 {
		x.groups = append(x.groups, newGapGroup(gap, codes))
	}
}

func groupShardGaps(l *layout.Layout, shard chain.ShardCode, gaps gapList) storesByGap {
	stores := storesByGap{}
	for days := range iterateRanges(gaps.entries, gapWidth, cell.MaxDay) {
		code := l.Shards[shard].Stores[days.storeIndex]
		gap := gapKey{max(0, days.first), min(cell.MaxDay, days.last), wire.Gap_Reason(days.reason)}
		if gap.reason != wire.Gap_NO_TRANSACTIONS {
			stores[gap] = append(stores[gap], code)
			continue
		}
		store := &l.Catalog.Stores[code]
		visitTradingParts(l, code, gap, func(part gapKey) {
			for first := store.SkipWeeklyClosures(part.first); first <= part.last; {
				between := gapKey{first, min(store.FindWeeklyClosure(first)-1, part.last), part.reason}
				stores[between], first = append(stores[between], code), store.SkipWeeklyClosures(between.last+1)
			}
		})
	}
	return stores
}

// visitTradingParts calls visit with each part of gap on which the catalog expects sales of the store.
func visitTradingParts(l *layout.Layout, code chain.StoreCode, gap gapKey, visit func(gapKey)) {
	store := &l.StoreLayouts[code]
	gap.first, gap.last = max(gap.first, store.Opened), min(gap.last, store.Closed)
	closures := l.Catalog.Stores[code].Closures
	for index := 0; index < len(closures) && gap.first <= gap.last; index++ {
		closure := closures[index]
		if gap.first < closure.First {
			visit(gapKey{gap.first, min(gap.last, closure.First-1), gap.reason})
		}
		gap.first = max(gap.first, closure.Last+1)
	}
	if gap.first <= gap.last {
		visit(gap)
	}
}
