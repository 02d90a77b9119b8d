package coverage

import (
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
)

// ChainStatus describes one cut of each shard. The requests that answer from those cuts share it. It is immutable.
type ChainStatus struct {
	Tracker *Tracker
	// Statuses is by shard. It is nil for a shard without a cut.
	Statuses []*Status
	// ReleasedThrough holds that of each status.
	ReleasedThrough [][]int64
	index           *chainIndex
	medians         chainMedians
	// ListVersions returns the versions of all stores, by code. The caller must not modify the result.
	ListVersions func() []uint64
}

// NewChainStatus takes states by shard, which may be nil or absent. Its cost follows the stores that have changed.
func (t *Tracker) NewChainStatus(states []*ShardState) *ChainStatus {
	c := &ChainStatus{Tracker: t, Statuses: make([]*Status, len(t.layout.Shards))}
	c.ReleasedThrough = make([][]int64, len(c.Statuses))
	for shard, state := range states[:min(len(states), len(c.Statuses))] {
		if state != nil {
			c.Statuses[shard] = t.GetStatus(chain.ShardCode(shard), state)
			c.ReleasedThrough[shard] = c.Statuses[shard].ReleasedThrough
		}
	}
	c.index, c.medians = t.getChainIndex(c.Statuses), newChainMedians(c.Statuses)
	c.ListVersions = sync.OnceValue(func() []uint64 { return t.listChainVersions(c.Statuses) })
	return c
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
