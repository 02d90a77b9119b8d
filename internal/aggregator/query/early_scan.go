package query

import (
	"context"
	"slices"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/chain"
)

// minIdleDuration is the time without a publication after which a shard probably has none during the next barrier.
// A busy node requires minBusyIdleDuration: its barriers are longer, and a discarded scan delays other requests.
const minIdleDuration, minBusyIdleDuration = 15 * time.Millisecond, 200 * time.Millisecond

// earlyScan is a scan that overlaps the read barrier's round trip. Its sums count only if the barrier then allows the
// same cells and conflicts in every shard, so it changes no guarantee. That is unlikely in a storm, which has none.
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
	if x.getIdleDuration() < minBusyIdleDuration && x.budget.CountInteractiveRequests() > 2 {
		return early
	}
	result, err := x.takeScanSnapshots(shards)
	isChanging := func(status reportedStatus) bool { return time.Since(status.snapshot.AdvanceTime) < minIdleDuration }
	if err != nil || slices.ContainsFunc(result.statuses, isChanging) {
		return early // The attempt after the barrier meets any error again.
	}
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
	isSame := func(old, current reportedStatus) bool {
		return old.snapshot.Cells == current.snapshot.Cells && old.HasSameConflicts(current.Status)
	}
	if e.result == nil || len(allowed.unavailable) > 0 || !slices.EqualFunc(e.result.statuses, allowed.statuses, isSame) {
		e.stop()
		return e.scanSnapshots(ctx, allowed)
	}
	e.group.Wait()
	allowed.sums, allowed.queueTime = e.result.sums, e.result.queueTime
	return e.err
}
