package query

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// errRevisionMismatch means that a node, or its storage, is at another chain revision than the plan.
var errRevisionMismatch = errors.New("the aggregators disagreed on the chain revision")

// execution is the part of a round that owners serve, on the coordinator or on a peer.
type execution struct {
	*Coordinator
	revision    *revisionState
	reservation *budget.Reservation
	jobs        []job
	// cutIDs, which is indexed by shard, and unavailable are those of the batch's ConfirmedCuts.
	cutIDs      []cut.ID
	unavailable model.StoreSet
	// isFollowUp is set if owners have served an earlier round of the batch.
	isFollowUp bool
}

// job is one query of a round.
type job struct {
	plan   *scan.Plan
	memory *scan.MemoryReservation
	// needsLeftOut asks the owners for the stores that the comparisons leave out. Only owners have multi-day cells.
	needsLeftOut, hasSpanCells bool
	// omitsTotal asks the owners for the rows of a ranking in a table whose total is zero, since the reader has that.
	omitsTotal bool
}

func newJob(p *scan.Plan, reservation *budget.Reservation) job {
	return job{plan: p, memory: scan.NewMemoryReservation(reservation)}
}

// shardResult is the outcome of an execution over some shards.
type shardResult struct {
	// refusal is set if the whole batch must end with this error.
	refusal error
	// sums is aligned with the jobs, or nil if nothing was scanned.
	sums []jobSums
	// failedShards lists those that sums omits, and cause has the failures of their replicas.
	failedShards []chain.ShardCode
	cause        error
	queueTime    time.Duration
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

func (p *shardResult) isComplete() bool { return p.refusal == nil && len(p.failedShards) == 0 }

// isFinal reports whether no other replica could improve on p.
func (p *shardResult) isFinal() bool { return p.refusal != nil || len(p.failedShards) == 0 }

// merge adds the outcome of other shards, which ran in parallel.
func (p *shardResult) merge(other *shardResult) {
	p.refusal, p.cause = cmp.Or(p.refusal, other.refusal), errors.Join(p.cause, other.cause)
	p.queueTime, p.failedShards = max(p.queueTime, other.queueTime), append(p.failedShards, other.failedShards...)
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

// listShards returns the shards that any of jobs selects, ascending.
func listShards(l *revisionState, jobs []job) []chain.ShardCode {
	maxCount := 0
	for _, j := range jobs {
		maxCount = max(maxCount, len(j.plan.Selection.Shards))
	}
	shards := make([]chain.ShardCode, 0, maxCount)
	for code := range chain.ShardCode(len(l.Shards)) {
		if slices.ContainsFunc(jobs, func(j job) bool { return j.plan.Selection.FindShard(code) != nil }) {
			shards = append(shards, code)
		}
	}
	return shards
}

// findSameScope returns the index of an earlier job with the scope of the one at index, or -1.
func findSameScope(jobs []job, index int) int {
	scope := &jobs[index].plan.Scope
	return slices.IndexFunc(jobs[:index], func(other job) bool { return other.plan.HasSameScope(scope) })
}

// buildFailure returns the outcome of an attempt on shards that ended with err. Another replica may answer what
// an overloaded one refused.
func buildFailure(shards []chain.ShardCode, err error) *shardResult {
	if code := refusal.GetCode(err); code != "" && code != refusal.Overloaded {
		return &shardResult{refusal: err}
	}
	return &shardResult{failedShards: slices.Clone(shards), cause: err}
}
