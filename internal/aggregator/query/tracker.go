package query

import "sync/atomic"

// tracker derives statuses and coverage under one layout. It caches the last local status of each shard and the index
// of gaps, and updates both incrementally. It is safe for concurrent use.
type tracker struct {
	layout        *layout
	localStatuses []atomic.Pointer[shardStatus] // By shard code.
	gapIndex      atomic.Pointer[gapIndex]
}

// newTracker returns a Tracker with empty caches.
func newTracker(l *layout) *tracker {
	t := &tracker{layout: l, localStatuses: make([]atomic.Pointer[shardStatus], len(l.shards))}
	t.gapIndex.Store(&gapIndex{shards: make([]shardGaps, len(l.shards))})
	return t
}
