package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/refusal"
)

// errClockMoved means that the confirmed cuts give the chain another time than the one that the batch was planned for.
var errClockMoved = errors.New("the chain's time kept changing")

// pinCuts fixes the state that the whole batch answers from, or returns the error that keeps it from being answered.
func (r *batchRun) pinCuts(ctx context.Context) (err error) {
	r.releasePermit()
	start, jobs := time.Now(), listJobs(r.listEntries(false))
	defer func() { r.timing.Barrier += time.Since(start) }()
	shards := listShards(r.revision, jobs)
	for {
		r.unpinParts()
		r.cuts, err = r.confirmCuts(ctx, r.revision, shards, r.pinParts)
		if err != nil {
			return err
		}
		for _, shard := range r.retries.unreachableShards {
			r.cuts.IDs[shard] = cut.ID{}
			r.cuts.Unavailable.AddAll(r.revision.Shards[shard].StoreSet)
		}
		r.cuts.Unavailable = keepSelected(jobs, r.cuts.Unavailable)
		if err := r.checkAvailability(jobs); err != nil {
			return err
		}
		err = r.checkMinVersions(jobs)
		if err == nil {
			break
		}
		if time.Since(start) > waitTimeout {
			return err
		}
		time.Sleep(retryInterval)
	}
	if r.clock != nil && *r.clock != r.getChainTime().GetLatest() {
		return errClockMoved
	}
	r.view = r.cuts.Status.NewView(r.cuts.IDs, r.cuts.Unavailable)
	if hasUnconfirmedSelection(jobs, r.cuts.Unavailable) && len(r.revision.Catalog.Stores) > 0 {
		return r.confirmRevision(ctx)
	}
	return nil
}

// keepSelected returns those of stores that any of jobs selects.
func keepSelected(jobs []job, stores model.StoreSet) (selected model.StoreSet) {
	if len(stores) == 0 {
		return nil
	}
	for _, j := range jobs {
		selected.AddAll(j.plan.Selection.StoreSet)
	}
	return selected.Intersect(stores)
}

// checkRevision returns an error if a store can be unavailable only because the chain revision is changing.
func (r *batchRun) checkRevision() error {
	switch {
	case time.Now().Before(r.revision.settleTime):
		return errRevisionSettling
	case r.node.GetCatalog() != r.revision.Catalog:
		return errRevisionMismatch
	}
	return nil
}

// checkAvailability returns a refusal if a job needs one of the unavailable stores.
func (r *batchRun) checkAvailability(jobs []job) error {
	if len(r.cuts.Unavailable) == 0 {
		return nil
	}
	if err := r.checkRevision(); err != nil {
		return err
	}
	stores := r.revision.Catalog.Stores
	for _, j := range jobs {
		missing := r.cuts.Unavailable.Intersect(j.plan.Selection.StoreSet)
		for code := range missing.IterateCodes() {
			if j.plan.Spec.AllowPartial {
				break
			}
			return refusal.New(refusal.Unavailable,
				"%d selected stores, including %q, are unavailable: they have no quorum, or have not reconnected since "+
					"a restore or the loss of most replicas' data; retry, or set allow_partial to omit them",
				missing.Count(), stores[code].ID)
		}
		for _, code := range j.plan.Spec.MinVersionStores {
			if missing.Contains(code) {
				return refusal.New(refusal.Unavailable,
					"min_versions names store %q, which is unavailable", stores[code].ID)
			}
		}
	}
	return nil
}

// checkMinVersions returns an error if a store is below the entry of a job that selects it.
func (r *batchRun) checkMinVersions(jobs []job) error {
	l := r.revision
	for _, j := range jobs {
		for position, code := range j.plan.Spec.MinVersionStores {
			if !j.plan.Selection.StoreSet.Contains(code) {
				continue
			}
			store := &l.StoreLayouts[code]
			summary := r.cuts.Status.Statuses[store.Shard].GetSummary(int(store.IndexInShard))
			if minVersion := j.plan.Spec.MinVersions[position]; !crdt.IncludesVersion(summary, minVersion) {
				return refusal.New(refusal.VersionNotReached,
					"store %q is at version %d after %s, below %d in min_versions; retry when it has synced",
					l.Catalog.Stores[code].ID, crdt.GetWholeVersion(summary), waitTimeout, minVersion)
			}
		}
	}
	return nil
}

// checkMagnitudes refuses a plan whose sums, or a difference of two, could overflow int64. Each of its shards may use
// an equal share of the range.
func (r *batchRun) checkMagnitudes(p *scan.Plan) error {
	const maxSum = 1 << 62
	if r.cuts.Status.MaxMagnitude*float64(len(p.Selection.Shards)) <= maxSum {
		return nil
	}
	for _, stores := range p.Selection.Shards {
		status := r.cuts.Status.Statuses[stores.Code]
		if status != nil && status.State.Magnitude*float64(len(p.Selection.Shards)) > maxSum {
			return refusal.New(refusal.Invalid,
				"the amounts of these stores could overflow a 64-bit sum; filter on fewer stores")
		}
	}
	return nil
}

// hasUnconfirmedSelection reports whether a job selects no store, and no store of another job has a quorum.
func hasUnconfirmedSelection(jobs []job, unavailable model.StoreSet) bool {
	isEmpty := func(j job) bool { return len(j.plan.Selection.Shards) == 0 }
	isConfirmed := func(j job) bool {
		return unavailable.Intersect(j.plan.Selection.StoreSet).Count() < j.plan.Selection.StoreCount
	}
	return slices.ContainsFunc(jobs, isEmpty) && !slices.ContainsFunc(jobs, isConfirmed)
}

// confirmRevision requires a quorum of any shard. Queries that select no store need none of their own, and a newer
// revision than this node's could select some.
func (r *batchRun) confirmRevision(ctx context.Context) error {
	shards := make([]chain.ShardCode, len(r.revision.Shards))
	for shard := range shards {
		shards[shard] = chain.ShardCode(shard)
	}
	cuts, err := r.confirmCuts(ctx, r.revision, shards, func() {})
	if err != nil || cuts.Unavailable.Count() < len(r.revision.Catalog.Stores) {
		return err
	}
	if err := r.checkRevision(); err != nil {
		return err
	}
	return refusal.New(refusal.Unavailable,
		"the filter selects no store at chain revision %d, and no shard has a quorum to confirm that revision; retry",
		r.revision.Catalog.Revision)
}
