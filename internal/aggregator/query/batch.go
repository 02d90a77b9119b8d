package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// MaxBatchSize is the largest number of queries in a batch.
const MaxBatchSize = 16

// Batch holds the answers to several queries, all from one version of each store.
type Batch struct {
	// Tag is not 0, and changes whenever any part of the answer may have. It is the same on every aggregator.
	Tag uint64
	// IsUnchanged is set if Tag is the caller's known tag. Only Timing is then set as well.
	IsUnchanged bool
	Timing      model.Timing

	ChainRevision uint64
	Directory     *model.Directory
	// Stores holds the available stores that any query selects, and Versions their versions by ascending code.
	// Batches share Versions, so the caller must not modify it.
	Stores   model.StoreSet
	Versions []uint64
	// StoreLists is the union over the queries.
	coverage.StoreLists
	// ListWithheldDays dates Withholding, as model.Coverage.WithheldDays does.
	ListWithheldDays func() []model.Gap
	// Each query has a result or an error. A result has neither versions nor store lists.
	Results []*model.Result
	Errors  []error

	workspace *scan.Workspace
}

// Release recycles the memory of the results, which must not be used afterward. Calling it is optional.
func (b *Batch) Release() {
	if b.workspace != nil {
		b.workspace.Release()
		b.Results, b.workspace = nil, nil
	}
}

// batchRun is one attempt to answer a batch, under one chain revision. It takes up to three rounds: a read barrier
// alone, if the caller has a tag; the independent queries; and the queries with stores_of. Later rounds read the
// snapshots of earlier ones.
type batchRun struct {
	*Coordinator
	revision    *revisionState
	reservation *budget.Reservation
	queries     []model.Query
	entries     []batchEntry
	now         time.Time
	visible     VisibleStores
	clock       *int64 // See getClock.
	today       *cell.Day
	start       time.Time
	timing      model.Timing
	// statuses, which is indexed by shard, and unavailable describe the snapshots that the answer comes from.
	statuses    []reportedStatus
	unavailable model.StoreSet
	// view qualifies the answer. setSnapshots sets it.
	view *coverage.View
	// workspace holds the results. It is nil until buildResults needs it.
	workspace *scan.Workspace
}

// batchEntry is one query of a batch. Its other fields are invalid once err is set.
type batchEntry struct {
	job
	digest scan.QueryDigest
	query  *scan.ResolvedQuery
	// stores is the plan's selection, or an empty one if stores_of leaves no store.
	stores         *layout.Selection
	result         *model.Result
	postings       coverage.LatePostings
	leftOut        [2]model.LeftOutStores
	hasUnallocated bool
	err            error
}

func (c *Coordinator) newBatchRun(reservation *budget.Reservation, queries []model.Query) *batchRun {
	return &batchRun{
		Coordinator: c, revision: c.getRevision(), reservation: reservation, queries: queries,
		entries: make([]batchEntry, len(queries)), now: c.getTime(), start: time.Now(),
	}
}

func (c *Coordinator) planBatch(
	ctx context.Context, reservation *budget.Reservation, queries []model.Query,
) (*batchRun, error) {
	r := c.newBatchRun(reservation, queries)
	r.visible, _ = ctx.Value(visibleStoresKey{}).(VisibleStores)
	refusals, _ := ctx.Value(refusalsKey{}).([]error)
	return r, r.runWithPermit(ctx, budget.Interactive, func() {
		for index := range queries {
			entry := &r.entries[index]
			entry.digest = scan.ComputeDigest(&queries[index])
			if index < len(refusals) && refusals[index] != nil {
				entry.err = refusals[index]
				continue
			}
			entry.query, entry.err = r.revision.planner.ResolveQuery(&queries[index], entry.digest, r.getToday)
			if entry.err == nil {
				r.planEntry(entry)
			}
			entry.err = cmp.Or(r.checkStoresOf(index), entry.err)
		}
	})
}

// readClock returns the chain's time before any snapshot of the batch is fixed, in Unix seconds.
func (r *batchRun) readClock() int64 {
	unread := batchRun{Coordinator: r.Coordinator, revision: r.revision, now: r.now, visible: r.visible}
	unread.statuses = r.revision.indexStatuses(nil)
	return unread.readChainTime(context.Background()).GetLatest() // It waits for at most statusTimeout.
}

// getClock returns the result of readClock, which is the same for the whole batch.
func (r *batchRun) getClock() int64 {
	if r.clock == nil {
		r.clock = new(r.readClock())
	}
	return *r.clock
}

// getToday returns the day that named ranges count from. It is the same for the whole batch.
func (r *batchRun) getToday() cell.Day {
	if r.today == nil {
		r.today = new(r.revision.getToday(time.Unix(r.getClock(), 0), r.visible))
	}
	return *r.today
}

// getOverdueThrough returns querypb.Spec.OverdueThrough for a range that starts on first. The chain's time can cost a
// round trip, so it is read only if the clock has not reached the range, and so may be slow.
func (r *batchRun) getOverdueThrough(first cell.Day) int64 {
	now := r.now
	if now.Before((first - 1).Time()) {
		now = time.Unix(r.getClock(), 0)
	}
	return coverage.NewClockOnlyTime(now).Median
}

// planEntry sets the job of entry from its query.
func (r *batchRun) planEntry(entry *batchEntry) {
	var chainTime, overdueThrough int64
	if spec := entry.query.Spec; spec.CompareDays != 0 {
		if last := cell.Day(spec.LastDay); r.revision.FirstClosedDay < last && mayBeOpen(last, r.now) {
			chainTime = r.getClock()
		}
		overdueThrough = r.getOverdueThrough(cell.Day(spec.FirstDay))
	}
	p, err := r.revision.planner.PlanQuery(entry.query, chainTime, overdueThrough)
	if err != nil {
		panic(err) // A resolved query has a valid spec.
	}
	entry.job, entry.stores = newJob(p, r.reservation), p.Selection
}

// listEntries returns the entries without an error that do, or do not, have stores_of.
func (r *batchRun) listEntries(isDependent bool) (entries []*batchEntry) {
	for index := range r.entries {
		if r.entries[index].err == nil && (r.queries[index].StoresOf != nil) == isDependent {
			entries = append(entries, &r.entries[index])
		}
	}
	return entries
}

func (r *batchRun) computeSingleResult(ctx context.Context) (*model.Result, error) {
	if err := r.computeResults(ctx); err != nil {
		return nil, err
	}
	entry := &r.entries[0]
	if entry.err != nil {
		return nil, entry.err
	}
	now := r.readChainTime(ctx)
	if err := r.runWithPermit(ctx, budget.Interactive, func() { r.addStoreLists(entry, now) }); err != nil {
		return nil, err
	}
	entry.result.Timing = r.getTiming()
	return entry.result, nil
}

func (r *batchRun) computeBatch(ctx context.Context, knownTag uint64) (*Batch, error) {
	if knownTag != 0 {
		x := r.newExecution(r.listEntries(false))
		x.skipsScan, x.pinsSnapshots = true, true
		gathered, err := r.runRound(ctx, x)
		if err != nil {
			return nil, err
		}
		r.setSnapshots(gathered)
		if r.computeTag(r.readChainTime(ctx)) == knownTag {
			return &Batch{Tag: knownTag, IsUnchanged: true, Timing: r.getTiming()}, nil
		}
	}
	if err := r.computeResults(ctx); err != nil {
		return nil, err
	}
	if err := r.computeDependentResults(ctx); err != nil {
		return nil, err
	}
	now := r.readChainTime(ctx)
	batch := &Batch{ChainRevision: r.revision.Catalog.Revision, Directory: r.revision.Directory, workspace: r.workspace}
	err := r.runWithPermit(ctx, budget.Interactive, func() {
		batch.Tag, batch.StoreLists = r.computeTag(now), r.computeCoverage(now)
		batch.Stores, batch.Versions = r.listVersions()
	})
	withholding := batch.Withholding // The caller may renumber the batch's sets.
	batch.ListWithheldDays = func() []model.Gap {
		return r.revision.tracker.ListWithheldDays(r.listStatuses(), withholding)
	}
	for _, entry := range r.entries {
		batch.Results, batch.Errors = append(batch.Results, entry.result), append(batch.Errors, entry.err)
	}
	batch.Timing = r.getTiming()
	return batch, err
}

// computeResults answers the independent queries, and so fixes the batch's snapshots.
func (r *batchRun) computeResults(ctx context.Context) error {
	entries := r.listEntries(false)
	x := r.newExecution(entries)
	x.pinsSnapshots = len(r.listEntries(true)) > 0
	if len(r.unavailable) == 0 { // Otherwise the earlier barrier does not cover every selected store.
		x.pinned = r.statuses
	}
	gathered, err := r.runRound(ctx, x)
	if err != nil {
		return err
	}
	r.setSnapshots(gathered)
	return r.buildResults(ctx, entries, gathered.sums)
}

func (r *batchRun) newExecution(entries []*batchEntry) *execution {
	x := &execution{Coordinator: r.Coordinator, revision: r.revision, reservation: r.reservation}
	for _, entry := range entries {
		x.jobs = append(x.jobs, entry.job)
	}
	return x
}

func (r *batchRun) runRound(ctx context.Context, x *execution) (*shardResult, error) {
	r.hedgeLimiter.CountRequest()
	gathered := x.gatherShards(ctx, x.listShards(), nil)
	r.timing.Queue += gathered.queueTime
	r.timing.Barrier += gathered.barrierTime
	if gathered.sums == nil {
		gathered.sums = make([]jobSums, len(x.jobs))
	}
	x.repeatScopeStores(gathered.sums)
	// A cancelled attempt reports its stores as unavailable, which allow_partial must not turn into an answer.
	err := errors.Join(ctx.Err(), x.checkGathered(gathered))
	if err == nil && x.hasUnconfirmedSelection(gathered.unavailable) {
		err = r.confirmRevision(ctx)
	}
	return gathered, err
}

// hasUnconfirmedSelection reports whether a job selects no store, and no store of another job has passed a barrier.
func (x *execution) hasUnconfirmedSelection(unavailable model.StoreSet) bool {
	isEmpty := func(j job) bool { return len(j.plan.Selection.Shards) == 0 }
	isConfirmed := func(j job) bool {
		return unavailable.Intersect(j.plan.Selection.StoreSet).Count() < j.plan.Selection.StoreSet.Count()
	}
	return len(x.revision.Catalog.Stores) > 0 && slices.ContainsFunc(x.jobs, isEmpty) &&
		!slices.ContainsFunc(x.jobs, isConfirmed)
}

// confirmRevision requires a read barrier of any shard. Queries that select no store pass none of their own, and a
// newer revision than this node's could select some.
func (r *batchRun) confirmRevision(ctx context.Context) error {
	x, wholeChain := r.newExecution(nil), r.revision.planner.PlanWholeChain()
	x.jobs, x.skipsScan = []job{newJob(wholeChain, r.reservation)}, true
	gathered, err := r.runRound(ctx, x)
	if err == nil && gathered.unavailable.Count() == len(r.revision.Catalog.Stores) {
		return refusal.New(refusal.Unavailable,
			"the filter selects no store at chain revision %d, and no shard has a quorum to confirm that revision; retry",
			r.revision.Catalog.Revision)
	}
	return err
}

func (r *batchRun) setSnapshots(gathered *shardResult) {
	r.statuses, r.unavailable = r.revision.indexStatuses(gathered.statuses), gathered.unavailable
	r.releaseView()
	r.view = r.revision.newView(r.statuses, r.unavailable)
}

func (r *batchRun) releaseView() {
	if r.view != nil {
		r.view.Release()
		r.view = nil
	}
}

// buildResults turns sums, which are aligned with entries, into rows. Each result replaces its table in the budget.
func (r *batchRun) buildResults(ctx context.Context, entries []*batchEntry, sums []jobSums) error {
	class := budget.Interactive
	if slices.ContainsFunc(entries, func(entry *batchEntry) bool { return entry.memory.IsLarge() }) {
		class = budget.Bulk
	}
	if r.workspace == nil {
		r.workspace = scan.NewWorkspace()
	}
	err := r.runWithPermit(ctx, class, func() {
		for index, entry := range entries {
			t := sums[index].table
			if t == nil {
				t = scan.NewTable(entry.plan, entry.memory)
			}
			t.SetDoubts(r.view)
			entry.postings, entry.leftOut, entry.err = sums[index].postings, sums[index].leftOut, sums[index].err
			if entry.err == nil {
				entry.result, entry.err = scan.BuildResult(t, entry.query.Output, r.workspace)
			}
			if entry.err == nil {
				entry.result.ChainRevision = r.revision.Catalog.Revision
			}
			entry.hasUnallocated = t.HasUnallocated()
			t.Release()
			entry.memory.ReplaceWithResult(entry.result)
		}
	})
	for _, entry := range entries {
		// Memory is the whole batch's. If the node is only busy, another one should get it.
		if entry.err != nil && (!isQueryError(entry.err) || budget.IsRequestTooLarge(entry.err)) {
			return entry.err
		}
	}
	return errors.Join(err, r.reservation.CheckMemory())
}

func (r *batchRun) runWithPermit(ctx context.Context, class budget.Class, work func()) error {
	permit, err := r.reservation.AcquirePermit(ctx, class)
	if err != nil {
		return err
	}
	defer permit.Release()
	r.timing.Queue += permit.QueueTime
	class.RunAtPriority(work)
	return nil
}

func (r *batchRun) getTiming() model.Timing {
	timing := r.timing
	timing.Scan = max(0, time.Since(r.start)-timing.Queue-timing.Barrier)
	return timing
}

// isQueryError reports whether err is the fault of one query, and leaves the rest of its batch valid.
func isQueryError(err error) bool {
	code := refusal.GetCode(err)
	return code == refusal.Invalid || code == refusal.TooManyRows || code == refusal.Expired
}

// mayBeOpen reports whether day may not have ended at now. No time zone and start hour delay its end by two days.
func mayBeOpen(day cell.Day, now time.Time) bool { return cell.GetDay(now.UTC()) <= day+2 }
