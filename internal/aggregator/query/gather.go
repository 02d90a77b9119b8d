package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/hedge"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// hedgeInterval is the shortest time that an attempt runs alone, and the interval between decisions to hedge.
	hedgeInterval = 3 * time.Millisecond
	// busyHedgeDelay replaces it while over maxIdleRequestCount requests are in progress. The attempts that end between
	// the two are mostly the expensive scans, and repeating them takes cores from other requests.
	busyHedgeDelay, maxIdleRequestCount = 20 * time.Millisecond, 2
	// maxHedgeBurst is the number of early hedges that can be sent at once.
	maxHedgeBurst = 200
	// maxHedgeBacklog is the local backlog above which the peers are presumed overloaded too, so a hedge only adds load.
	maxHedgeBacklog = 100 * time.Millisecond
	// maxHedgeDelay is the time after which any short attempt is late. Its hedge still needs a token, since an overload
	// delays all nodes. See journal/decisions/hedge-collapse.md.
	maxHedgeDelay = 250 * time.Millisecond
	// peerHedgeDelay, plus several times the scan's estimate, is when a peer that still answers heartbeats has stalled.
	peerHedgeDelay = 2 * time.Second
	// silentPeerTimeout ends the wait for a peer that answers no heartbeats, once the other replicas have failed too.
	silentPeerTimeout = time.Second
)

var errNoReplica = errors.New("no replica is left to try")

// gatherShards sums shards on replicas that are not in excluded, with one request per node.
func (x *execution) gatherShards(ctx context.Context, shards []chain.ShardCode, excluded []string) *shardResult {
	assignments := x.router.assignShards(&x.revision.Catalog.Placement, shards, excluded)
	switch len(assignments) {
	case 0:
		return &shardResult{}
	case 1:
		return x.runAssignment(ctx, assignments[0], excluded)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make([]*shardResult, len(assignments))
	gatherPart := func(index int) {
		outcomes[index] = x.runAssignment(ctx, assignments[index], excluded)
		// checkGathered will refuse or restart the batch, so the other parts would be wasted.
		if cause := outcomes[index].cause; !outcomes[index].isComplete() &&
			(refusal.GetCode(cause) == refusal.Overloaded || errors.Is(cause, errRevisionMismatch)) {
			cancel()
		}
	}
	var group conc.WaitGroup
	for index := 1; index < len(assignments); index++ {
		group.Go(func() { gatherPart(index) })
	}
	gatherPart(0)
	group.Wait()
	for _, outcome := range outcomes[1:] {
		outcomes[0].merge(outcome)
	}
	return outcomes[0]
}

// attempt is the work of one node on an assignment.
type attempt struct {
	*execution
	assignment
	start   time.Time
	isFirst bool
	// isScanning is set once a local attempt has its cuts. A hedge would then only repeat its work.
	isScanning atomic.Bool
	getCost    func() time.Duration
}

// runAssignment runs assigned on its node. If that is slow or incomplete, it also gathers the same shards from the
// other replicas, and returns the first complete outcome or else the better one.
func (x *execution) runAssignment(ctx context.Context, assigned assignment, excluded []string) *shardResult {
	if assigned.nodeID == "" {
		return buildFailure(assigned.shards, errNoReplica)
	}
	a := &attempt{execution: x, assignment: assigned, start: time.Now(), isFirst: len(excluded) == 0}
	gatherFromOthers := func(ctx context.Context) *shardResult {
		return x.gatherShards(ctx, a.shards, append(slices.Clone(excluded), a.nodeID))
	}
	if a.nodeID == x.node.GetID() && x.keepsCuts(a.shards) { // Only computing remains, which a hedge would repeat.
		outcome := a.executeOnNode(ctx)
		if outcome.isFinal() || ctx.Err() != nil {
			return outcome
		}
		x.metrics.countBackup(true)
		return a.combineOutcomes(outcome, gatherFromOthers(ctx))
	}
	a.getCost = sync.OnceValue(a.estimateCost)
	// Backup and Check run on goroutines of package hedge, so their panics end the call through its context.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cancelOnPanic := func(work func()) {
		if err := x.budget.CatchPanic(func() error { work(); return nil }); err != nil {
			cancel(err)
		}
	}
	var hasEnded atomic.Bool
	call := hedge.Call[*shardResult]{
		Replica: x.router.getReplica(a.nodeID), Limiter: &x.hedgeLimiter,
		Primary: func(ctx context.Context) *shardResult {
			defer hasEnded.Store(true)
			return a.executeOnNode(ctx)
		},
		Backup: func(ctx context.Context) *shardResult {
			x.metrics.countBackup(hasEnded.Load())
			outcome := &shardResult{}
			cancelOnPanic(func() { outcome = gatherFromOthers(ctx) })
			return outcome
		},
		IsFinal: (*shardResult).isFinal,
		Combine: a.combineOutcomes,
		Delay:   x.getFirstCheckDelay(),
		Check: func() (progress hedge.Progress, _ time.Duration) {
			cancelOnPanic(func() { progress = a.checkProgress() })
			return progress, hedgeInterval
		},
	}
	outcome := call.Run(ctx)
	if cause := context.Cause(ctx); refusal.GetCode(cause) == refusal.Internal {
		return &shardResult{refusal: cause}
	}
	return outcome
}

func (x *execution) getFirstCheckDelay() time.Duration {
	if x.budget.CountInteractiveRequests() > maxIdleRequestCount {
		return max(busyHedgeDelay, x.router.getHedgeDelay())
	}
	return x.router.getHedgeDelay()
}

func (a *attempt) executeOnNode(ctx context.Context) *shardResult {
	var result *shardResult
	var err error
	if a.nodeID == a.node.GetID() {
		result, _, err = a.executeLocally(ctx, a.shards, func() { a.isScanning.Store(true) })
	} else {
		result, err = a.executeRemotely(ctx, a.assignment)
	}
	a.router.recordAttempt(time.Since(a.start))
	if err != nil {
		return buildFailure(a.shards, err)
	}
	return result
}

func (a *attempt) combineOutcomes(primary, backup *shardResult) *shardResult {
	if backup.isComplete() {
		a.router.markSlow(a.nodeID)
		return backup
	}
	better := primary
	if backup.refusal != nil || len(backup.failedShards) < len(primary.failedShards) {
		better = backup
	}
	better.cause = errors.Join(primary.cause, backup.cause)
	return better
}

// checkProgress diagnoses the attempt. Only the first attempt of short scans can be late.
func (a *attempt) checkProgress() hedge.Progress {
	isLocal, elapsed := a.nodeID == a.node.GetID(), time.Since(a.start)
	isSilent := !isLocal && !a.node.IsPeerResponsive(a.nodeID)
	switch {
	case a.isScanning.Load():
		return hedge.Working
	case isSilent && elapsed > silentPeerTimeout:
		return hedge.Lost
	case isSilent, elapsed > peerHedgeDelay+8*a.getCost():
		return hedge.Stalled
	case a.budget.GetBacklog() > maxHedgeBacklog:
		return hedge.Working
	case !isLocal && a.router.getReplica(a.nodeID).HasAnsweredWithin(a.router.getHedgeDelay()):
		return hedge.Working // It answers other sub-queries, so a hedge would only repeat the most expensive scans.
	case isLocal: // It waits for a cut that another replica has.
		return hedge.Late
	case !a.isFirst, a.getCost() >= a.longScanCost, elapsed <= 2*a.getCost():
		return hedge.Working
	}
	return hedge.Late
}

func (a *attempt) estimateCost() time.Duration {
	return scan.EstimateShards(a.listPlans(), a.shards)
}
