package coverage

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/arena"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// View finds the coverage and the layout.Doubts of queries, from one status of each shard. Its doubts depend on no
// clock, so all nodes find the same. It is not safe for concurrent use.
type View struct {
	tracker     *Tracker
	layout      *layout.Layout
	statuses    []*Status
	unavailable model.StoreSet
	// index is nil until getIndex needs it.
	index *chainIndex
	// scopes has an entry for each distinct stores and ranges. The entries beyond its length are spare.
	scopes []*scopeDoubts
	words  arena.Arena[uint64]
	// These buffers belong to ComputeCoverage.
	zones []zoneTimes
	codes []uint32
	// behindCohorts has the stores that are behind, by the time of their last release.
	behindCohorts []cohort[int64]
}

// scopeDoubts holds what the queries of a batch with the same stores and ranges share.
type scopeDoubts struct {
	selection *layout.Selection
	ranges    []cell.DayRange
	// available has the selected stores that have a status and are not unavailable, and absent the others.
	available storeset.Mask
	absent    storeset.Sparse
	// knownFlags has a bit for each valid element of flagged.
	flagged    [layout.DayFlagCount]layout.FlaggedDays
	knownFlags uint8
}

var viewPool = sync.Pool{New: func() any { return new(View) }}

// NewView takes statuses by shard. A store without one counts as unavailable.
func (t *Tracker) NewView(statuses []*Status, unavailable model.StoreSet) *View {
	v := viewPool.Get().(*View)
	v.tracker, v.layout, v.statuses, v.unavailable = t, t.layout, statuses, unavailable
	return v
}

// Release recycles v, and the results of its FindFlaggedDays.
func (v *View) Release() {
	for _, s := range v.scopes {
		for flag := range s.flagged {
			s.flagged[flag].Reset(storeset.Mask{}, nil, nil)
		}
		*s = scopeDoubts{ranges: s.ranges[:0], flagged: s.flagged}
	}
	v.words.Reset()
	clear(v.behindCohorts)
	*v = View{scopes: v.scopes[:0], words: v.words, zones: v.zones, codes: v.codes, behindCohorts: v.behindCohorts[:0]}
	viewPool.Put(v)
}

func (v *View) getIndex() *chainIndex {
	if v.index == nil {
		v.index = v.tracker.getChainIndex(v.statuses)
	}
	return v.index
}

func (v *View) getScopeDoubts(scope *layout.Scope) *scopeDoubts {
	for _, s := range v.scopes {
		if s.selection.HasSameStores(scope.Selection) && slices.Equal(s.ranges, scope.Ranges) {
			return s
		}
	}
	v.scopes = slices.Grow(v.scopes, 1)[:len(v.scopes)+1]
	last := &v.scopes[len(v.scopes)-1]
	if *last == nil {
		*last = new(scopeDoubts)
	}
	s, selected := *last, scope.Selection.StoreSet
	s.selection, s.ranges, s.available = scope.Selection, append(s.ranges, scope.Ranges...), scope.Selection.Mask
	absent := model.StoreSet(append(v.words.Allocate(len(selected))[:0], v.unavailable...))
	for _, shard := range scope.Selection.Shards {
		if v.statuses[shard.Code] == nil {
			absent.AddAll(v.layout.Shards[shard.Code].StoreSet)
		}
	}
	s.absent = storeset.NewSparse(absent, selected)
	if len(s.absent) > 0 {
		available := append(v.words.Allocate(len(selected))[:0], selected...)
		for index := range min(len(available), len(absent)) {
			available[index] &^= absent[index]
		}
		s.available = storeset.NewMask(available)
	}
	return s
}

// FindFlaggedDays implements layout.Doubts. An unavailable store has layout.FlagMissing on every day, and no other
// flag.
func (v *View) FindFlaggedDays(scope *layout.Scope, flag layout.DayFlag) *layout.FlaggedDays {
	s := v.getScopeDoubts(scope)
	flagged := &s.flagged[flag]
	if s.knownFlags>>flag&1 == 0 {
		s.knownFlags |= 1 << flag
		v.findSpans(flagged, s, flag)
	}
	if flagged.IsEmpty() {
		return nil
	}
	return flagged
}

func (v *View) findSpans(flagged *layout.FlaggedDays, s *scopeDoubts, flag layout.DayFlag) {
	index, stores := v.getIndex(), s.available
	if flag == layout.FlagMissing {
		stores = s.selection.Mask
	}
	flagged.Reset(stores, s.ranges, &v.words)
	addDays := func(kinds ...dayKind) {
		for _, kind := range kinds {
			for _, c := range index.days[kind] {
				flagged.AddSpan(c.key, c.stores)
			}
		}
	}
	addGaps := func(isFlagged func(wire.Gap_Reason) bool) {
		for _, c := range index.gaps {
			if isFlagged(c.key.reason) {
				flagged.AddSpan(c.key.days, c.stores)
			}
		}
	}
	switch flag {
	case layout.FlagUnverified:
		addDays(unverifiedDays)
	case layout.FlagUnallocatedReplay:
		addDays(replayedDays)
	case layout.FlagSilent:
		addGaps(func(reason wire.Gap_Reason) bool { return reason == wire.Gap_NO_TRANSACTIONS })
	case layout.FlagMissing:
		flagged.AddSpan(cell.DayRange{Last: cell.MaxDay}, s.absent)
		addDays(withheldDays, unreleasedDays, unrecordedDays)
		addGaps(func(reason wire.Gap_Reason) bool { return reason != wire.Gap_CLEARED_SILENCE })
	}
}
