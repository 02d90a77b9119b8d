package query

import (
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/chain"
)

// revisionState holds the layout of one catalog, and the caches that are valid only under it.
type revisionState struct {
	*layout.Layout
	tracker         *coverage.Tracker
	remoteShards    []remoteShard // By shard code.
	pinnedSnapshots sync.Map      // pinKey to reportedStatus.
	// hasIncomingCells is set once the shards that are moving to this node have been copied.
	hasIncomingCells atomic.Bool
}

type remoteShard struct {
	// status is the last one that a peer reported.
	status atomic.Pointer[coverage.Status]
	// requestTime is when status was last requested, in Unix nanoseconds.
	requestTime atomic.Int64
}

func newRevisionState(catalog *chain.Catalog) *revisionState {
	derived := layout.New(catalog)
	return &revisionState{
		Layout: derived, tracker: coverage.NewTracker(derived), remoteShards: make([]remoteShard, len(derived.Shards)),
	}
}

// getRevision returns the state of the node's current catalog.
func (c *Coordinator) getRevision() *revisionState {
	if l := c.cachedRevision.Load(); l != nil && l.Catalog == c.node.GetCatalog() {
		return l
	}
	c.revisionMutex.Lock()
	defer c.revisionMutex.Unlock()
	if l, catalog := c.cachedRevision.Load(), c.node.GetCatalog(); l == nil || l.Catalog != catalog {
		c.cachedRevision.Store(newRevisionState(catalog))
	}
	return c.cachedRevision.Load()
}
