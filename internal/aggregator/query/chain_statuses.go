package query

import (
	"context"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// statusAgePerStore, times the chain's store count, is how long the status of an unselected remote shard is reused.
	// The refresh load per node is then the same for every size of chain.
	statusAgePerStore = 10 * time.Microsecond
	// statusWait is how long a query waits for a refresh before it uses the older statuses, which can only lower the
	// median. It waits up to statusTimeout for a shard that has none.
	statusWait    = 10 * time.Millisecond
	statusTimeout = 200 * time.Millisecond
)

// VisibleStores is the part of the chain that a caller may see. The zero value is the whole chain.
type VisibleStores struct {
	// Key differs between two parts that have different stores under one catalog.
	Key      uint64
	HasStore func(*chain.Store) bool
}

type visibleStoresKey struct{}

// WithVisibleStores returns a context for a caller who may see only some stores. Its queries take today from their
// calendars, and the time from the aggregator's clock alone: the median would show the others' outages. A
// median of the visible stores would let a small region's wrong clock set the time, whereas a slow aggregator only
// makes answers partial.
func WithVisibleStores(ctx context.Context, visible VisibleStores) context.Context {
	return context.WithValue(ctx, visibleStoresKey{}, visible)
}

func (r *batchRun) readChainTime(ctx context.Context) coverage.ChainTime {
	if r.visible.HasStore != nil {
		return coverage.NewClockOnlyTime(r.now)
	}
	return r.revision.tracker.GetChainTime(r.now, r.listChainStatuses(ctx))
}

// listChainStatuses returns a status for each shard, or nil where none is known. The median is over the whole chain, so
// it needs the shards that the batch did not read as well.
func (r *batchRun) listChainStatuses(ctx context.Context) []*coverage.Status {
	l := r.revision
	statuses := r.listStatuses()
	staleBefore := time.Now().Add(-statusAgePerStore * time.Duration(len(l.Catalog.Stores))).UnixNano()
	var staleShards []chain.ShardCode
	timeout := statusWait
	for shard := range chain.ShardCode(len(statuses)) {
		isHeld := r.router.isLocal(l.Catalog.Placement.Shards[shard])
		if statuses[shard] == nil && isHeld && r.node.IsServing() {
			statuses[shard] = r.takeSnapshot(l, shard).Status
		}
		if statuses[shard] != nil || len(l.Shards[shard].Stores) == 0 {
			continue
		}
		statuses[shard] = l.remoteShards[shard].status.Load()
		refreshTime := l.remoteShards[shard].requestTime.Load()
		if refreshTime < staleBefore {
			staleShards = append(staleShards, shard)
		}
		if refreshTime == 0 {
			timeout = statusTimeout
		}
	}
	if len(staleShards) == 0 {
		return statuses
	}
	refreshed := r.statusRefresh.DoChan("", func() (any, error) {
		// The refresh belongs to no single query, and they all do without it if it fails.
		return nil, r.budget.CatchPanic(func() error {
			r.refreshStatuses(l, staleShards)
			return nil
		})
	})
	select {
	case <-refreshed:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	for _, shard := range staleShards {
		statuses[shard] = l.remoteShards[shard].status.Load()
	}
	return statuses
}

// refreshStatuses asks one peer for each of shards.
func (c *Coordinator) refreshStatuses(l *revisionState, shards []chain.ShardCode) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	x := &execution{Coordinator: c, revision: l}
	var group conc.WaitGroup
	for _, a := range c.router.assignShards(&l.Catalog.Placement, shards, []string{c.node.GetID()}) {
		group.Go(func() {
			if a.nodeID != "" && c.node.IsPeerResponsive(a.nodeID) {
				if _, err := x.executeRemotely(ctx, a); err != nil {
					c.router.markSlow(a.nodeID)
				}
			}
			// A failed refresh counts too, so that a shard without replicas does not delay every query.
			for _, shard := range a.shards {
				l.remoteShards[shard].requestTime.Store(time.Now().UnixNano())
			}
		})
	}
	group.Wait()
}
