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

// Release recycles the memory of the results and of BehindSince, which must not be used afterward. It is optional.
func (b *Batch) Release() {
	if b.workspace != nil {
		b.workspace.Release()
		b.Results, b.BehindSince, b.workspace = nil, nil, nil
	}
}

// batchRun is one attempt to answer a batch, under one chain revision and from one cut of each shard. It takes up to
// two rounds: the independent queries, and the queries with stores_of.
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
	retries     *retryState
	// permit is the interactive one that the run holds between two waits, or zero.
	permit budget.Permit
	// pinCuts sets cuts, partViews, which is aligned with the Parts, and view, which qualifies the answer.
	cuts        ConfirmedCuts
	partViews   [maxPartCount]any
	view        *coverage.View
	readerInput scan.ReaderInput
	// hasEmptyDependent is set if stores_of has left a query without stores.
	hasAskedOwners, hasEmptyDependent bool
	// workspace holds the results. It is nil until buildResults needs it.
	workspace *scan.Workspace
}

// batchEntry is one query of a batch. Its other fields are invalid once err is set.
type batchEntry struct {
	job
	digest scan.QueryDigest
	// isDependent is set if the query has stores_of.
	isDependent bool
	query       *scan.ResolvedQuery
	// stores is the plan's selection, or an empty one if stores_of leaves no store.
	stores         *layout.Selection
	result         *model.Result
	postings       coverage.LatePostings
	leftOut        [2]model.LeftOutStores
	hasUnallocated bool
	err            error
}

func (c *Coordinator) newBatchRun(
	reservation *budget.Reservation, queries []model.Query, retries *retryState,
) *batchRun {
	return &batchRun{
		Coordinator: c, revision: c.getRevision(), reservation: reservation, queries: queries, retries: retries,
		entries: make([]batchEntry, len(queries)), now: c.getTime(), start: time.Now(),
	}
}

func (r *batchRun) release() {
	r.releasePermit()
	r.unpinParts()
	if r.view != nil {
		r.view.Release()
	}
}

func (r *batchRun) planQueries(ctx context.Context) error {
	r.visible, _ = ctx.Value(visibleStoresKey{}).(VisibleStores)
	refusals, _ := ctx.Value(refusalsKey{}).([]error)
	if err := r.holdPermit(ctx); err != nil {
		return err
	}
	for index := range r.queries {
		entry := &r.entries[index]
		entry.digest, entry.isDependent = scan.ComputeDigest(&r.queries[index]), r.queries[index].StoresOf != nil
		if index < len(refusals) && refusals[index] != nil {
			entry.err = refusals[index]
			continue
		}
		entry.query, entry.err = r.revision.planner.ResolveQuery(&r.queries[index], entry.digest, r.getToday)
		if entry.err == nil {
			r.planEntry(entry)
		}
		entry.err = cmp.Or(r.checkStoresOf(index), entry.err)
	}
	return nil
}

// getClock returns the chain's time in Unix seconds, which is the same for the whole batch.
func (r *batchRun) getClock() int64 {
	if r.clock == nil {
		r.clock = new(r.getChainTime().GetLatest())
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

// getOverdueThrough returns querypb.Spec.OverdueThrough for a range that starts on first. The chain's time counts
// only if the clock has not reached the range, and so may be slow.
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
func (r *batchRun) listEntries(isDependent bool) []*batchEntry {
	entries := make([]*batchEntry, 0, MaxBatchSize) // That stays on the caller's stack.
	for index := range r.entries {
		if r.entries[index].err == nil && r.entries[index].isDependent == isDependent {
			entries = append(entries, &r.entries[index])
		}
	}
	return entries
}

func listJobs(entries []*batchEntry) []job {
	jobs := make([]job, len(entries))
	for index, entry := range entries {
		jobs[index] = entry.job
	}
	return jobs
}

func (r *batchRun) computeSingleResult(ctx context.Context) (*model.Result, error) {
	if err := r.computeResults(ctx); err != nil {
		return nil, err
	}
	entry := &r.entries[0]
	if err := cmp.Or(entry.err, r.holdPermit(ctx)); err != nil {
		return nil, err
	}
	r.addStoreLists(entry, r.getChainTime())
	entry.result.Timing = r.getTiming()
	return entry.result, nil
}

func (r *batchRun) computeBatch(ctx context.Context, knownTag uint64) (*Batch, error) {
	if err := r.holdPermit(ctx); err != nil {
		return nil, err
	}
	now := r.getChainTime()
	tags := r.computeTags(now)
	if slices.Contains(tags[:], knownTag) {
		return &Batch{Tag: knownTag, IsUnchanged: true, Timing: r.getTiming()}, nil
	}
	if err := r.computeResults(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.computeDependentResults(ctx), r.holdPermit(ctx)); err != nil {
		return nil, err
	}
	batch := &Batch{
		Tag: tags[0], ChainRevision: r.revision.Catalog.Revision, Directory: r.revision.Directory,
		StoreLists: r.computeCoverage(now), workspace: r.workspace,
		Results: make([]*model.Result, len(r.entries)), Errors: make([]error, len(r.entries)),
	}
	if r.hasEmptyDependent {
		batch.Tag = tags[1]
	}
	batch.Stores, batch.Versions = r.listVersions()
	batch.BehindSince = r.listBehindSince(batch.Behind)
	status, withholding := r.cuts.Status, batch.Withholding // The caller may renumber the batch's sets.
	batch.ListWithheldDays = func() []model.Gap { return status.Tracker.ListWithheldDays(status.Statuses, withholding) }
	for index := range r.entries {
		batch.Results[index], batch.Errors[index] = r.entries[index].result, r.entries[index].err
	}
	batch.Timing = r.getTiming()
	return batch, nil
}

// computeResults answers the independent queries.
func (r *batchRun) computeResults(ctx context.Context) error {
	entries := r.listEntries(false)
	sums, err := r.runRound(ctx, listJobs(entries))
	if err != nil {
		return err
	}
	return r.buildResults(ctx, entries, sums)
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

// holdPermit acquires an interactive permit unless the run has one. The run keeps it until it has to wait.
func (r *batchRun) holdPermit(ctx context.Context) (err error) {
	if r.permit == (budget.Permit{}) {
		r.permit, err = r.reservation.AcquirePermit(ctx, budget.Interactive)
		r.timing.Queue += r.permit.QueueTime
	}
	return err
}

func (r *batchRun) releasePermit() {
	r.permit.Release()
	r.permit = budget.Permit{}
}

func (r *batchRun) runWithPermit(ctx context.Context, class budget.Class, work func()) error {
	if class == budget.Interactive {
		err := r.holdPermit(ctx)
		if err == nil {
			work()
		}
		return err
	}
	r.releasePermit()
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
