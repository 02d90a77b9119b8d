package query

import (
	"context"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// advanceShard moves a shard's sums to its newest snapshot of storage, unless l is not the node's layout.
func (c *Coordinator) advanceShard(l *revisionState, shard chain.ShardCode) *sums.Snapshot {
	return c.sums.GetShard(shard).Advance(func() (*storage.ShardSnapshot, *sums.Schema) {
		snapshot := c.node.GetSnapshot(shard)
		if !l.HasSameStores(shard, snapshot) || c.node.GetCatalog() != l.Catalog {
			return nil, nil
		}
		return snapshot, l.Shards[shard].Schema
	}, c.isCopying(l, shard))
}

// takeScanSnapshot returns the shard's current sums. After a read barrier they are as new as it requires, because
// AdvanceSums ends each publication.
func (c *Coordinator) takeScanSnapshot(l *revisionState, shard chain.ShardCode) (reportedStatus, error) {
	conflicts, schema := c.node.GetConflicts(), l.Shards[shard].Schema
	snapshot := c.sums.GetShard(shard).GetSnapshot()
	if snapshot == nil || snapshot.Schema != schema {
		snapshot = c.advanceShard(l, shard)
	}
	// While storage has the stores of another catalog, the sums of this one do not advance.
	if snapshot == nil || snapshot.Schema != schema || !l.HasSameStores(shard, c.node.GetSnapshot(shard)) {
		return reportedStatus{}, errRevisionMismatch
	}
	for code, days := range *conflicts { // No summary has these gaps yet.
		if index, isInShard := slices.BinarySearch(snapshot.Cells.GetStoreCodes(), code); isInShard {
			gap := &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY}
			snapshot = snapshot.CopyWithGap(index, gap)
		}
	}
	return reportedStatus{shard, c.node.GetID(), l.tracker.GetLocalStatus(shard, snapshot.Cells, conflicts), snapshot}, nil
}

// takeScanSnapshots returns the current sums of shards, without a read barrier.
func (x *execution) takeScanSnapshots(shards []chain.ShardCode) (result *shardResult, err error) {
	result = &shardResult{statuses: make([]reportedStatus, len(shards))}
	for index := 0; index < len(shards) && err == nil; index++ {
		result.statuses[index], err = x.takeScanSnapshot(x.revision, shards[index])
	}
	return result, err
}

// checkMagnitudes refuses a job whose sums, or a difference of two, could overflow int64. Each of its shards may use an
// equal share of the range, so the sum of the nodes' results needs no check.
func (x *execution) checkMagnitudes(snapshots *shardResult) error {
	const maxSum = 1 << 62
	for _, j := range x.jobs {
		selection := j.plan.Selection
		for _, status := range snapshots.statuses {
			isTooLarge := status.snapshot.Cells.GetMagnitude()*float64(len(selection.Shards)) > maxSum
			if isTooLarge && selection.FindShard(status.shard) != nil {
				return refusal.New(refusal.Invalid,
					"the amounts of these stores could overflow a 64-bit sum; filter on fewer stores")
			}
		}
	}
	return nil
}

// awaitBases waits for the sums that the jobs read and that are still being built, as after a start.
func (x *execution) awaitBases(ctx context.Context, snapshots *shardResult) error {
	for _, j := range x.jobs {
		for _, days := range j.plan.Ranges {
			for _, status := range snapshots.statuses {
				if j.plan.Selection.FindShard(status.shard) == nil {
					continue
				}
				if err := status.snapshot.AwaitBases(ctx, days); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
