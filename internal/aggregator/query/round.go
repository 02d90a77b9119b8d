package query

import (
	"context"
	"errors"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// errOwnersFailed means that no replica has served some shards, which the next attempt counts as unavailable.
var errOwnersFailed = errors.New("the replicas of some shards kept failing")

// runRound returns the sums of jobs at the batch's cuts. The reader's Parts serve what they can, and owners the rest.
func (r *batchRun) runRound(ctx context.Context, jobs []job) ([]jobSums, error) {
	if err := r.holdPermit(ctx); err != nil {
		return nil, err
	}
	sums, plans := make([]jobSums, len(jobs)), make([]*scan.Plan, len(jobs))
	for index := range jobs {
		if err := r.prepareJob(jobs, index, &sums[index]); err != nil {
			return nil, err
		}
		if len(jobs[index].plan.Selection.Shards) > 0 {
			plans[index] = jobs[index].plan
		}
	}
	// The sums of the jobs in excessive still have the retained stores.
	var remaining, excessive []int
	openDoubts := func() (layout.Doubts, func()) { return r.view, func() {} }
	for _, group := range scan.GroupPlans(plans) {
		group.OpenDoubts = openDoubts
		err := r.scanParts(ctx, group, r.getReaderInput(), jobs, sums)
		if errors.Is(err, scan.ErrDeclined) {
			err = r.scanWithRetainedStores(ctx, group, jobs, sums)
			if err == nil {
				excessive = append(excessive, group.Indexes...)
			}
		}
		if errors.Is(err, scan.ErrDeclined) {
			remaining, err = append(remaining, group.Indexes...), r.scanRankingTotal(ctx, group, jobs, sums)
		}
		if err != nil {
			return nil, err
		}
	}
	r.metrics.countQueries(len(jobs)-len(remaining), len(remaining))
	if err := r.subtractRetainedStores(ctx, jobs, excessive, sums); err != nil {
		return nil, err
	}
	slices.Sort(remaining)
	gathered, err := r.gatherFromOwners(ctx, jobs, remaining, r.cuts.Unavailable)
	if err != nil {
		return nil, err
	}
	for position := range gathered {
		sums[remaining[position]].merge(gathered[position])
	}
	// Each set takes a bit for every store of the chain, so only the first job of a scope computes it.
	for index := range sums {
		if sameIndex := findSameScope(jobs, index); sameIndex >= 0 {
			sums[index].postings, sums[index].leftOut = sums[sameIndex].postings, sums[sameIndex].leftOut
		}
	}
	return sums, nil
}

// prepareJob finds what the reader has of the postings and the left-out stores, if the job is the first of its scope.
func (r *batchRun) prepareJob(jobs []job, index int, sums *jobSums) error {
	j := &jobs[index]
	if sameIndex := findSameScope(jobs, index); sameIndex >= 0 {
		j.hasSpanCells = jobs[sameIndex].hasSpanCells
		return nil
	}
	status := r.cuts.Status
	sums.postings = status.FindPostings(&j.plan.Scope, r.cuts.Unavailable)
	j.hasSpanCells = slices.ContainsFunc(j.plan.Ranges, status.SpanDays.Overlaps) &&
		slices.ContainsFunc(j.plan.Selection.Shards, func(stores *layout.ShardSelection) bool {
			return r.cuts.IDs[stores.Code] != (cut.ID{}) && status.Statuses[stores.Code].State.HasSpanCells(j.plan.Ranges)
		})
	if len(j.plan.Ranges) > 1 {
		input := r.getReaderInput()
		j.needsLeftOut = j.hasSpanCells || !slices.ContainsFunc(input.Sums, func(part scan.ReaderSums) bool {
			return part.AddLeftOutStores(j.plan, input, &sums.leftOut)
		})
	}
	return r.checkMagnitudes(j.plan)
}

// scanParts sets the sums of group from the first Part that can, or returns scan.ErrDeclined.
func (r *batchRun) scanParts(
	ctx context.Context, group *scan.Group, input *scan.ReaderInput, jobs []job, sums []jobSums,
) error {
	needsOwners := func(index int) bool { return jobs[index].needsLeftOut || jobs[index].hasSpanCells }
	if slices.ContainsFunc(group.Indexes, needsOwners) {
		return scan.ErrDeclined
	}
	for _, part := range input.Sums {
		if !part.CanScanGroup(group, input) {
			continue
		}
		scanner := newScanner(ctx, group, jobs, sums)
		err := part.ScanGroup(scanner, input)
		if err == nil {
			err = scanner.CheckMemory()
		}
		scanner.Close()
		if err == nil || isQueryError(err) {
			for _, index := range group.Indexes {
				sums[index].err = err
			}
			return nil
		}
		if !errors.Is(err, scan.ErrDeclined) {
			return err
		}
		for _, index := range group.Indexes {
			sums[index].table.Release()
			sums[index].table = nil
			jobs[index].memory.ReplaceWithResult(nil)
		}
	}
	return scan.ErrDeclined
}

// scanRankingTotal takes the total of a ranking from the reader if it can, so that owners read only the top stores.
func (r *batchRun) scanRankingTotal(ctx context.Context, group *scan.Group, jobs []job, sums []jobSums) error {
	j := &jobs[group.Indexes[0]]
	if j.hasSpanCells || !group.IsRanking() {
		return nil
	}
	scanner := newScanner(ctx, group, jobs, sums)
	defer scanner.Close()
	err := scanner.ScanRankingTotal(r.getReaderInput())
	if errors.Is(err, scan.ErrDeclined) {
		return nil // The table is still empty.
	}
	j.omitsTotal = true
	return err
}

// gatherFromOwners returns the sums of the jobs at indexes without the omitted stores, or nil if that leaves no store.
func (r *batchRun) gatherFromOwners(
	ctx context.Context, jobs []job, indexes []int, omitted model.StoreSet,
) ([]jobSums, error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	x := &execution{
		Coordinator: r.Coordinator, revision: r.revision, reservation: r.reservation, jobs: make([]job, len(indexes)),
		cutIDs: r.cuts.IDs, unavailable: omitted, isFollowUp: r.hasAskedOwners,
	}
	for position, index := range indexes {
		x.jobs[position] = jobs[index]
	}
	shards := slices.DeleteFunc(listShards(r.revision, x.jobs), func(shard chain.ShardCode) bool {
		return !slices.ContainsFunc(x.jobs, func(j job) bool { return x.hasAvailableStore(j.plan.Selection, shard) })
	})
	r.releasePermit()
	r.hasAskedOwners = true
	r.hedgeLimiter.CountRequest()
	gathered := x.gatherShards(ctx, shards, nil)
	r.timing.Queue += gathered.queueTime
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return gathered.sums, r.checkGathered(gathered)
}

func (x *execution) hasAvailableStore(selection *layout.Selection, shard chain.ShardCode) bool {
	stores := selection.FindShard(shard)
	return stores != nil && len(x.revision.RemoveStores(stores, x.unavailable).Members) > 0
}

// checkGathered returns the error that keeps gathered from being the answer, or nil. The reader's Parts may have
// counted the shards that no owner has served, so the whole batch must start again without them.
func (r *batchRun) checkGathered(gathered *shardResult) error {
	if gathered.refusal != nil || len(gathered.failedShards) == 0 {
		return gathered.refusal
	}
	overload, isOverloaded := errors.AsType[*refusal.Error](gathered.cause)
	if errors.Is(gathered.cause, errRevisionMismatch) {
		return errRevisionMismatch
	}
	if isOverloaded {
		return overload
	}
	if err := r.checkRevision(); err != nil {
		return err
	}
	r.logger.Debug("no replica answered", "error", gathered.cause)
	if errors.Is(gathered.cause, reader.ErrCutNotKept) && r.retries.lostCutCount < maxLostCutCount {
		r.retries.lostCutCount++ // The next attempt has a newer cut.
	} else {
		r.retries.unreachableShards = append(r.retries.unreachableShards, gathered.failedShards...)
	}
	return errOwnersFailed
}
