package coverage

import (
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/memo"
)

// Tracker derives statuses and coverage under one layout. It caches the last statuses of each shard and the chainIndex,
// and updates both incrementally. It is safe for concurrent use.
type Tracker struct {
	layout   *layout.Layout
	statuses []recentStatuses // By shard code.
	// chainIndexMutex orders the updates of chainIndex.
	chainIndex      atomic.Pointer[chainIndex]
	chainIndexMutex sync.Mutex
	chainVersions   atomic.Pointer[chainVersions]
	postings        atomic.Pointer[chainPostings]
	gapGroups       memo.Cache[GapGroup]
}

// recentStatuses holds the last statuses that were built, newest first. Requests in progress read several cuts.
type recentStatuses struct {
	mutex sync.Mutex
	list  [3]*Status
}

// NewTracker returns a Tracker with empty caches.
func NewTracker(l *layout.Layout) *Tracker {
	t := &Tracker{layout: l, statuses: make([]recentStatuses, len(l.Shards))}
	t.chainIndex.Store(&chainIndex{statuses: make([]*Status, len(l.Shards))})
	return t
}

// GetStatus returns the status of one shard's state.
func (t *Tracker) GetStatus(shard chain.ShardCode, state *ShardState) *Status {
	recent := &t.statuses[shard]
	recent.mutex.Lock() // The requests that one cut releases would each build the status.
	defer recent.mutex.Unlock()
	for _, status := range recent.list {
		if status != nil && status.State == state {
			return status
		}
	}
	status := buildStatus(t.layout, shard, state, recent.list[0])
	copy(recent.list[1:], recent.list[:])
	recent.list[0] = status
	return status
}
