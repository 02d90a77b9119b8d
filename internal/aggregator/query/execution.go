package query

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// errRevisionMismatch means that a node, or its storage, is at another chain revision than the plan.
var errRevisionMismatch = errors.New("the aggregators disagreed on the chain revision")

// execution is one round of a batch, on the coordinator or on a peer. All of its jobs read one snapshot of each shard.
type execution struct {
	*Coordinator
	revision    *revisionState
	reservation *budget.Reservation
	jobs        []job
	// skipsScan ends the round after the read barrier.
	skipsScan bool
	// pinsSnapshots makes peers retain their snapshots for a later round.
	pinsSnapshots bool
	// pinned is nil, or holds by shard the statuses of an earlier round whose barrier covered every selected store.
	// Their snapshots are read without another barrier. A node that lacks them passes a barrier and reads newer ones.
	pinned []reportedStatus
}

// job is one query of an execution.
type job struct {
	plan   *scan.Plan
	memory *scan.MemoryReservation
}

func newJob(p *scan.Plan, reservation *budget.Reservation) job {
	return job{p, scan.NewMemoryReservation(reservation)}
}

// shardResult is the outcome of an execution over some shards.
type shardResult struct {
	// refusal is set if the whole batch must end with this error.
	refusal error
	// sums is aligned with the jobs, or nil if nothing was scanned.
	sums     []jobSums
	statuses []reportedStatus
	// unavailable holds the selected stores that sums omits, and cause is the failure of a node behind that, if any.
	unavailable            model.StoreSet
	cause                  error
	queueTime, barrierTime time.Duration
}

// jobSums is the outcome of one job over some shards.
type jobSums struct {
	// table is nil if the job selects none of the shards.
	table    *scan.Table
	postings coverage.LatePostings
	leftOut  [2]model.LeftOutStores
	// err is nil or satisfies isQueryError.
	err error
}

// reportedStatus describes the snapshot of one shard that a node has read.
type reportedStatus struct {
	shard  chain.ShardCode
	nodeID string
	*coverage.Status
	// snapshot is set if the node is this one and the status may be scanned.
	snapshot *sums.Snapshot
}

// indexStatuses returns statuses indexed by shard, with a zero entry for each other shard.
func (l *revisionState) indexStatuses(statuses []reportedStatus) []reportedStatus {
	indexed := make([]reportedStatus, len(l.Shards))
	for _, status := range statuses {
		indexed[status.shard] = status
	}
	return indexed
}

func (p *shardResult) isComplete() bool { return p.refusal == nil && len(p.unavailable) == 0 }

// merge adds the outcome of other shards, which ran in parallel.
func (p *shardResult) merge(other *shardResult) {
	p.refusal, p.cause = cmp.Or(p.refusal, other.refusal), errors.Join(p.cause, other.cause)
	p.queueTime, p.barrierTime = max(p.queueTime, other.queueTime), max(p.barrierTime, other.barrierTime)
	p.statuses = append(p.statuses, other.statuses...)
	p.unavailable.AddAll(other.unavailable)
	if p.sums == nil {
		p.sums = other.sums
		return
	}
	for index, sums := range other.sums {
		p.sums[index].merge(sums)
	}
}

func (s *jobSums) merge(other jobSums) {
	s.err = cmp.Or(s.err, other.err)
	s.postings.Merge(other.postings)
	for index, stores := range other.leftOut {
		s.leftOut[index].AddAll(stores)
	}
	if s.table == nil {
		s.table = other.table
	} else if other.table != nil {
		s.table.Merge(other.table)
	}
}

func (x *execution) listPlans() (plans []*scan.Plan) {
	for _, j := range x.jobs {
		plans = append(plans, j.plan)
	}
	return plans
}

// listShards returns the shards that any job selects, ascending.
func (x *execution) listShards() (shards []chain.ShardCode) {
	for code := range chain.ShardCode(len(x.revision.Shards)) {
		if slices.ContainsFunc(x.jobs, func(j job) bool { return j.plan.Selection.FindShard(code) != nil }) {
			shards = append(shards, code)
		}
	}
	return shards
}

// keepSelected returns those of stores that any job selects. Failures are frequent under overload, so it and its
// callers work on whole words, and never store by store.
func (x *execution) keepSelected(stores model.StoreSet) (selected model.StoreSet) {
	if len(stores) == 0 {
		return nil
	}
	for _, j := range x.jobs {
		selected.AddAll(j.plan.Selection.StoreSet)
	}
	return selected.Intersect(stores)
}

// buildFailure returns the outcome of an attempt on shards that ended with err. Another replica may answer what
// an overloaded one refused.
func (x *execution) buildFailure(shards []chain.ShardCode, err error) *shardResult {
	if code := refusal.GetCode(err); code != "" && code != refusal.Overloaded {
		return &shardResult{refusal: err}
	}
	var stores model.StoreSet
	for _, shard := range shards {
		stores.AddAll(x.revision.Shards[shard].StoreSet)
	}
	return &shardResult{unavailable: x.keepSelected(stores), cause: err}
}

// checkGathered returns the error that keeps gathered from being the answer, or nil.
func (x *execution) checkGathered(gathered *shardResult) error {
	if gathered.refusal != nil || len(gathered.unavailable) == 0 {
		return gathered.refusal
	}
	overload, isOverloaded := errors.AsType[*refusal.Error](gathered.cause)
	if !isOverloaded && time.Now().Before(x.revision.settleTime) {
		return errRevisionSettling
	}
	if errors.Is(gathered.cause, errRevisionMismatch) || x.node.GetCatalog() != x.revision.Catalog {
		return errRevisionMismatch
	}
	if isOverloaded {
		return overload
	}
	if gathered.cause != nil {
		x.logger.Debug("no replica answered", "error", gathered.cause)
	}
	return x.checkAvailability(gathered.unavailable)
}

// checkAvailability returns a refusal if a job needs one of the unavailable stores.
func (x *execution) checkAvailability(unavailable model.StoreSet) error {
	if len(unavailable) == 0 {
		return nil
	}
	stores := x.revision.Catalog.Stores
	for _, j := range x.jobs {
		missing := unavailable.Intersect(j.plan.Selection.StoreSet)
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
