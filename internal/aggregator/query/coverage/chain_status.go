package coverage

import (
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// ChainStatus describes one cut of each shard. The requests that answer from those cuts share it. It is immutable.
type ChainStatus struct {
	Tracker *Tracker
	// Statuses is by shard. It is nil for a shard without a cut.
	Statuses []*Status
	// The next fields repeat what the statuses have, so that a request need not visit each. These two are by shard.
	Cuts            []cut.ID
	ReleasedThrough [][]int64
	Unavailable     []chain.StoreCode
	// MaxMagnitude and SpanDays bound those of the states.
	MaxMagnitude float64
	SpanDays     cell.DayRange
	hashSum      uint64

	index    *chainIndex
	medians  chainMedians
	postings *chainPostings
	// listAllVersions returns the versions of all stores, by code.
	listAllVersions func() []uint64
}

// NewChainStatus takes states by shard, which may be nil or absent. Its cost follows the stores that have changed.
func (t *Tracker) NewChainStatus(states []*ShardState) *ChainStatus {
	shardCount := len(t.layout.Shards)
	c := &ChainStatus{
		Tracker: t, Statuses: make([]*Status, shardCount), Cuts: make([]cut.ID, shardCount),
		ReleasedThrough: make([][]int64, shardCount), SpanDays: noSpanDays,
	}
	for shard, state := range states[:min(len(states), shardCount)] {
		if state == nil {
			continue
		}
		status := t.GetStatus(chain.ShardCode(shard), state)
		c.Statuses[shard], c.Cuts[shard], c.ReleasedThrough[shard] = status, state.Cut, status.ReleasedThrough
		c.Unavailable, c.hashSum = append(c.Unavailable, status.Unavailable...), c.hashSum+status.hashSum
		c.MaxMagnitude = max(c.MaxMagnitude, state.Magnitude)
		if days := state.SpanDays; days.First <= days.Last {
			c.SpanDays = cell.DayRange{First: min(c.SpanDays.First, days.First), Last: max(c.SpanDays.Last, days.Last)}
		}
	}
	c.index, c.medians = t.getChainIndex(c.Statuses), newChainMedians(c.Statuses)
	c.postings = t.getChainPostings(c.Statuses)
	c.listAllVersions = sync.OnceValue(func() []uint64 { return t.listChainVersions(c.Statuses) })
	return c
}

// HashStores hashes all that an answer takes from the stores of selection that are not in unavailable, apart from the
// catalog. No other store changes the result.
func (c *ChainStatus) HashStores(selection *layout.Selection, unavailable model.StoreSet) (hash uint64) {
	l := c.Tracker.layout
	if selection.StoreCount == len(l.StoreLayouts) && len(unavailable) == 0 {
		return c.hashSum
	}
	for _, stores := range selection.Shards {
		status, available := c.Statuses[stores.Code], l.RemoveStores(stores, unavailable)
		if available.IsWhole() {
			hash += status.hashSum
			continue
		}
		for index := range available.All.IterateStores {
			hash += status.storeHashes[index]
		}
	}
	return hash
}

// ListVersions returns those of stores, by ascending code. The caller must not modify the result.
func (c *ChainStatus) ListVersions(stores model.StoreSet) []uint64 {
	// maxLookupCount is the number of stores up to which their shards' lists are faster than that of the chain.
	const maxLookupCount = 64
	storeLayouts, count := c.Tracker.layout.StoreLayouts, stores.Count()
	if count == len(storeLayouts) {
		return c.listAllVersions()
	}
	versions := make([]uint64, 0, count)
	if count > maxLookupCount {
		all := c.listAllVersions()
		for code := range stores.IterateCodes() {
			versions = append(versions, all[code])
		}
		return versions
	}
	for code := range stores.IterateCodes() {
		versions = append(versions, c.Statuses[storeLayouts[code].Shard].Versions[storeLayouts[code].IndexInShard])
	}
	return versions
}

// GetTime is NewChainTime for the statuses.
func (c *ChainStatus) GetTime(now time.Time) ChainTime { return c.medians.computeChainTime(now) }

// NewView is Tracker.NewView for the statuses of the shards that have a cut in confirmed.
func (c *ChainStatus) NewView(confirmed []cut.ID, unavailable model.StoreSet) *View {
	statuses := c.Statuses
	if slices.Contains(confirmed, cut.ID{}) {
		statuses = make([]*Status, len(confirmed))
		for shard, id := range confirmed {
			if id != (cut.ID{}) {
				statuses[shard] = c.Statuses[shard]
			}
		}
	}
	v := c.Tracker.NewView(statuses, unavailable)
	v.index = c.index
	return v
}

// chainVersions holds the versions of all stores by code, and by shard the statuses that they are from.
type chainVersions struct {
	statuses []*Status
	versions []uint64
}

// listChainVersions reads only the shards that have changed since the last call.
func (t *Tracker) listChainVersions(statuses []*Status) []uint64 {
	last := t.chainVersions.Load()
	if last == nil {
		last = &chainVersions{make([]*Status, len(statuses)), make([]uint64, len(t.layout.StoreLayouts))}
	}
	versions := slices.Clone(last.versions)
	for shard, status := range statuses {
		if status != nil && status != last.statuses[shard] {
			for index, code := range t.layout.Shards[shard].Stores {
				versions[code] = status.Versions[index]
			}
		}
	}
	t.chainVersions.Store(&chainVersions{statuses, versions})
	return versions
}
