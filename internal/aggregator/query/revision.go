package query

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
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
	planner *scan.Planner
	// tracker follows the reader's cuts, and ownerTracker those that sub-queries name.
	tracker, ownerTracker *coverage.Tracker
	todayCache            memo.Cache[cell.Day]
	// heldShards lists the shards of which this node has cells, ascending.
	heldShards []chain.ShardCode
	// closedStores has the stores with a closed date.
	closedStores storeset.Sparse
	// settleTime is zero for the revision that the node started with.
	settleTime time.Time
	// hasIncomingCells is set once the shards that are moving to this node have been copied.
	hasIncomingCells atomic.Bool
}

// newRevisionState keeps the layout of previous, which may be nil, if it can. The sums then stay prepared, so that the
// steps of a shard's move do not make every node's pages slower at once.
func newRevisionState(catalog *chain.Catalog, previous *revisionState, nodeID string) *revisionState {
	l := &revisionState{Catalog: catalog}
	if previous != nil && hasSameContent(*previous.Catalog, *catalog) {
		l.Layout, l.planner = previous.Layout, previous.planner
		l.tracker, l.ownerTracker = previous.tracker, previous.ownerTracker
	} else {
		l.Layout = layout.New(catalog)
		l.planner = scan.NewPlanner(l.Layout)
		l.tracker, l.ownerTracker = coverage.NewTracker(l.Layout), coverage.NewTracker(l.Layout)
	}
	for code, placed := range catalog.Placement.Shards {
		if slices.Contains(placed.ListMembers(), nodeID) && len(l.Shards[code].Stores) > 0 {
			l.heldShards = append(l.heldShards, chain.ShardCode(code))
		}
	}
	for code := range catalog.Stores {
		if catalog.Stores[code].Closed != nil {
			l.closedStores = l.closedStores.Append(chain.StoreCode(code))
		}
	}
	if previous != nil {
		l.settleTime = time.Now().Add(settleDuration)
	}
	return l
}

func (l *revisionState) isHeld(shard chain.ShardCode) bool {
	_, isFound := slices.BinarySearch(l.heldShards, shard)
	return isFound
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
		c.cachedRevision.Store(newRevisionState(catalog, l, c.node.GetID()))
	}
	return c.cachedRevision.Load()
}
