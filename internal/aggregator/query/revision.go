package query

import (
	"encoding/binary"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/memo"
)

// settleDuration is how long after a new revision a query waits for unavailable stores. Replicas count each other only
// under one placement, so a quorum is missing until its slowest member has installed it.
const settleDuration = 3 * time.Second

var errRevisionSettling = errors.New("some replicas are still installing the chain revision")

// revisionState holds one catalog, its layout, and the caches that are valid only under that.
type revisionState struct {
	// Catalog hides that of Layout, which may be an earlier revision with the same content.
	Catalog *chain.Catalog
	*layout.Layout
	planner         *scan.Planner
	tracker         *coverage.Tracker
	remoteShards    []remoteShard // By shard code.
	pinnedSnapshots sync.Map      // pinKey to reportedStatus.
	todayCache      memo.Cache[cell.Day]
	chainVersions   atomic.Pointer[chainVersions]
	// missingStores lists the stores that have lost their catalog entry. No query answers for them.
	missingStores []chain.StoreCode
	// settleTime is zero for the revision that the node started with.
	settleTime time.Time
	// hasIncomingCells is set once the shards that are moving to this node have been copied.
	hasIncomingCells atomic.Bool
}

type remoteShard struct {
	// status is the last one that a peer reported.
	status atomic.Pointer[coverage.Status]
	// requestTime is when status was last requested, in Unix nanoseconds.
	requestTime atomic.Int64
}

// newRevisionState keeps the layout of previous, which may be nil, if it can. The sums then stay prepared, so that the
// steps of a shard's move do not make every node's pages slower at once.
func newRevisionState(catalog *chain.Catalog, previous *revisionState) *revisionState {
	l := &revisionState{Catalog: catalog}
	if previous != nil && hasSameContent(*previous.Catalog, *catalog) {
		l.Layout, l.planner = previous.Layout, previous.planner
		l.tracker, l.remoteShards = previous.tracker, previous.remoteShards
	} else {
		l.Layout = layout.New(catalog)
		l.planner = scan.NewPlanner(l.Layout)
		l.tracker, l.remoteShards = coverage.NewTracker(l.Layout), make([]remoteShard, len(l.Shards))
	}
	for _, store := range catalog.Stores {
		if store.IsMissing {
			l.missingStores = append(l.missingStores, store.Code)
		}
	}
	if previous != nil {
		l.settleTime = time.Now().Add(settleDuration)
	}
	return l
}

// hasSameContent reports whether two catalogs differ only in their nodes, replicas and credentials.
func hasSameContent(a, b chain.Catalog) bool {
	hasSameShards := len(a.Placement.Shards) == len(b.Placement.Shards)
	a.Revision, a.Aggregators, a.Placement, a.RevokedSerials = b.Revision, b.Aggregators, b.Placement, b.RevokedSerials
	a.AnalystTokens, a.RevokedTokenDigests, a.Certificates = b.AnalystTokens, b.RevokedTokenDigests, b.Certificates
	a.UserSections = b.UserSections
	return hasSameShards && reflect.DeepEqual(&a, &b)
}

// getToday caches Catalog.GetToday, which reads every store's calendar.
func (l *revisionState) getToday(now time.Time, visible VisibleStores) cell.Day {
	now = now.Truncate(15 * time.Minute) // Every time zone's days end on a multiple of it.
	key := binary.AppendUvarint(binary.AppendVarint(make([]byte, 0, 2*binary.MaxVarintLen64), now.Unix()), visible.Key)
	return l.todayCache.GetValue(key, func() (cell.Day, int) {
		return l.Catalog.GetToday(now, visible.HasStore), 0
	})
}

// getRevision returns the state of the node's current catalog.
func (c *Coordinator) getRevision() *revisionState {
	if l := c.cachedRevision.Load(); l != nil && l.Catalog == c.node.GetCatalog() {
		return l
	}
	c.revisionMutex.Lock()
	defer c.revisionMutex.Unlock()
	if l, catalog := c.cachedRevision.Load(), c.node.GetCatalog(); l == nil || l.Catalog != catalog {
		c.cachedRevision.Store(newRevisionState(catalog, l))
	}
	return c.cachedRevision.Load()
}
