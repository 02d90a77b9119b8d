package coverage

import (
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/memo"
)

// Tracker derives statuses and coverage under one layout. It caches the last local status of each shard and the
// chainIndex, and updates both incrementally. It is safe for concurrent use.
type Tracker struct {
	layout        *layout.Layout
	localStatuses []localStatus // By shard code.
	// chainIndexMutex orders the updates of chainIndex.
	chainIndex      atomic.Pointer[chainIndex]
	chainIndexMutex sync.Mutex
	medians         atomic.Pointer[chainMedians]
	gapGroups       memo.Cache[GapGroup]
}

type localStatus struct {
	mutex  sync.Mutex
	status *Status
}

// NewTracker returns a Tracker with empty caches.
func NewTracker(l *layout.Layout) *Tracker {
	t := &Tracker{layout: l, localStatuses: make([]localStatus, len(l.Shards))}
	t.chainIndex.Store(&chainIndex{statuses: make([]*Status, len(l.Shards))})
	return t
}
