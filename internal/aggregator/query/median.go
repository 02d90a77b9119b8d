package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/chain"
)

const (
	// releaseAllowance is how long after an hour's end its release is overdue: a gateway's grace period of 5 minutes,
	// and 10 for clock error and delivery. Every time zone's hours end on a multiple of it.
	releaseAllowance = 15 * time.Minute
	// maxLeadSeconds is how far a store can have released past the chain's time before its clock counts as wrong.
	maxLeadSeconds = 2 * secondsPerHour

	// statusAgePerStore, times the chain's store count, is how long the status of an unselected remote shard is reused.
	// The refresh load per node is then the same for every size of chain.
	statusAgePerStore = 10 * time.Microsecond
	// statusWait is how long a query waits for a refresh before it uses the older statuses, which can only lower the
	// median. It waits up to statusTimeout for a shard that has none.
	statusWait    = 10 * time.Millisecond
	statusTimeout = 200 * time.Millisecond
)

// chainTime holds the two Unix times against which coverage measures the stores. The later one counts, so neither an
// outage of most stores nor a slow aggregator hides a store that is behind.
type chainTime struct {
	// clock is the aggregator's, rounded down to releaseAllowance so that an answer stays the same between two roundings.
	clock int64
	// median is the time up to which the chain's median store has released, or 0.
	median int64
}

func (t chainTime) getLatest() int64 { return max(t.clock, t.median) }

// getDeadline returns the time by which an hour must have ended to be overdue. The median store has already waited out
// its grace period.
func (t chainTime) getDeadline() int64 {
	if t.median > t.clock {
		return t.median
	}
	return t.clock - int64(releaseAllowance.Seconds())
}

// getPlausibleRelease returns released, or 0 if it is in the future. Such a store has a wrong clock, so the real time
// up to which it has released is unknown.
func (t chainTime) getPlausibleRelease(released int64) int64 {
	if released > t.getLatest()+maxLeadSeconds {
		return 0
	}
	return max(0, released)
}

type clockOnlyKey struct{}

// WithClockOnly returns a context whose queries take the time from the aggregator's clock alone. It is for a caller who
// may not see every store: the median would show the others' outages. A median of the visible stores would let a small
// region's wrong clock set the time, whereas a slow aggregator only makes answers partial.
func WithClockOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, clockOnlyKey{}, true)
}

func (r *batchRun) readChainTime(ctx context.Context) chainTime {
	clock := r.now.Truncate(releaseAllowance).Unix()
	if r.isClockOnly { // The median is that of a chain which releases on time.
		return chainTime{clock, r.now.Add(-releaseAllowance).Truncate(time.Hour).Unix()}
	}
	var counts []releasedCount
	for _, status := range r.listChainStatuses(ctx) {
		if status != nil {
			counts = append(counts, status.releasedCounts...)
		}
	}
	lower, upper := findMedians(counts)
	// Of two middle stores the later one counts, unless the aggregator's clock confirms only the earlier one.
	if upper > clock+maxLeadSeconds && max(lower-clock, clock-lower) <= maxLeadSeconds {
		return chainTime{clock, lower}
	}
	return chainTime{clock, upper}
}

// findMedians returns the release times of the two middle stores, which are one store if their number is odd.
func findMedians(counts []releasedCount) (lower, upper int64) {
	slices.SortFunc(counts, func(a, b releasedCount) int { return cmp.Compare(a.released, b.released) })
	storeCount, earlierCount := 0, 0
	for _, entry := range counts {
		storeCount += entry.count
	}
	for _, entry := range counts {
		if 2*earlierCount < storeCount {
			lower = entry.released
		}
		if 2*earlierCount <= storeCount {
			upper = entry.released
		}
		earlierCount += entry.count
	}
	return lower, upper
}

// listChainStatuses returns a status for each shard, or nil where none is known. The median is over the whole chain, so
// it needs the shards that the batch did not read as well.
func (r *batchRun) listChainStatuses(ctx context.Context) []*shardStatus {
	l := r.layout
	statuses := make([]*shardStatus, len(l.shards))
	staleBefore := time.Now().Add(-statusAgePerStore * time.Duration(len(l.catalog.Stores))).UnixNano()
	var staleShards []chain.ShardCode
	timeout := statusWait
	for shard := range chain.ShardCode(len(statuses)) {
		statuses[shard] = r.statuses[shard].shardStatus
		isHeld := r.router.isLocal(l.catalog.Placement.Shards[shard])
		if statuses[shard] == nil && isHeld && r.node.IsReady() {
			statuses[shard] = r.takeSnapshot(l, shard).shardStatus
		}
		if statuses[shard] != nil || len(l.shards[shard].stores) == 0 {
			continue
		}
		statuses[shard] = l.shards[shard].remoteStatus.Load()
		refreshTime := l.shards[shard].remoteStatusTime.Load()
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
		statuses[shard] = l.shards[shard].remoteStatus.Load()
	}
	return statuses
}

// refreshStatuses asks one peer for each of shards.
func (c *Coordinator) refreshStatuses(l *layout, shards []chain.ShardCode) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	x := &execution{Coordinator: c, layout: l}
	var group conc.WaitGroup
	for _, a := range c.router.assignShards(&l.catalog.Placement, shards, []string{c.node.GetID()}) {
		group.Go(func() {
			if a.nodeID != "" && c.node.IsPeerResponsive(a.nodeID) {
				if _, err := x.executeRemotely(ctx, a); err != nil {
					c.router.markSlow(a.nodeID)
				}
			}
			// A failed refresh counts too, so that a shard without replicas does not delay every query.
			for _, shard := range a.shards {
				l.shards[shard].remoteStatusTime.Store(time.Now().UnixNano())
			}
		})
	}
	group.Wait()
}
