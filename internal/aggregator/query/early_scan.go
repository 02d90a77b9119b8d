package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/chain"
)

// minQuietDuration is the time without a publication after which a shard probably has none during the next barrier.
const minQuietDuration = 15 * time.Millisecond

// earlyScan is a scan that overlaps the read barrier's round trip. Its sums count only for those shards in which the
// barrier then allows the same cells and conflicts, so it changes no guarantee. Sums are linear, so any other shard's
// are subtracted again. It leaves out the few shards that a storm is changing, which are also the costliest to read.
type earlyScan struct {
	*execution
	group  conc.WaitGroup
	cancel context.CancelFunc
	result *shardResult // Nil if nothing was started.
	err    error
}

func (x *execution) startEarlyScan(ctx context.Context, shards []chain.ShardCode) *earlyScan {
	early := &earlyScan{execution: x, cancel: func() {}}
	// A saturated node has other work to do during the round trip. Tables that are discarded or subtracted count toward
	// a query's memory limit, so none of them may be large.
	if x.skipsScan || x.pinned != nil || !x.node.IsServing() || x.budget.GetBacklog() > 0 ||
		slices.ContainsFunc(x.jobs, func(j job) bool { return j.plan.MayBeLarge() }) {
		return early
	}
	result, err := x.takeScanSnapshots(shards)
	if err != nil {
		return early // The attempt after the barrier meets the error again.
	}
	result.statuses = slices.DeleteFunc(result.statuses, func(status reportedStatus) bool {
		return time.Since(status.snapshot.AdvanceTime) < minQuietDuration
	})
	ctx, early.cancel = context.WithCancel(ctx)
	early.result = result
	early.group.Go(func() { early.err = x.scanSnapshots(ctx, result) })
	return early
}

func (e *earlyScan) stop() {
	e.cancel()
	e.group.Wait()
}

// completeScan sets the sums of allowed from its snapshots.
func (e *earlyScan) completeScan(ctx context.Context, allowed *shardResult) error {
	var outdated, current shardResult
	var scanned []reportedStatus
	if e.result != nil {
		scanned = e.revision.indexStatuses(e.result.statuses)
	}
	for index := 0; index < len(allowed.statuses) && scanned != nil; index++ {
		status := allowed.statuses[index]
		switch old := scanned[status.shard]; {
		case old.snapshot == nil:
			current.statuses = append(current.statuses, status)
		case old.snapshot.Cells != status.snapshot.Cells || !old.HasSameConflicts(status.Status):
			outdated.statuses, current.statuses = append(outdated.statuses, old), append(current.statuses, status)
		}
	}
	if scanned == nil || len(allowed.unavailable) > 0 ||
		len(current.statuses)+len(outdated.statuses) >= len(allowed.statuses) {
		e.stop()
		return e.scanSnapshots(ctx, allowed)
	}
	if len(current.statuses) == 0 {
		e.group.Wait()
		allowed.sums, allowed.queueTime = e.result.sums, e.result.queueTime
		return e.err
	}
	var outdatedError error
	e.group.Go(func() { outdatedError = e.scanSnapshots(ctx, &outdated) })
	err := e.scanSnapshots(ctx, &current)
	e.group.Wait()
	if err := cmp.Or(err, outdatedError, e.err); err != nil {
		return err
	}
	allowed.sums, allowed.queueTime = e.result.sums, max(current.queueTime, outdated.queueTime)
	for index := range allowed.sums {
		if table := outdated.sums[index].table; table != nil {
			table.Negate()
		}
		allowed.sums[index].merge(outdated.sums[index])
		allowed.sums[index].merge(current.sums[index])
	}
	return e.findPostings(allowed) // They are sets, which cannot be subtracted.
}
