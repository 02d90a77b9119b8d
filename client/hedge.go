package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/hedge"
)

const (
	// minCheckInterval is the shortest time between two liveness checks of one query.
	minCheckInterval = time.Millisecond
	// A query is hedged without a retry token after a silence of unconditionalHedgeDelay, or of
	// unconditionalHedgeFactor times what a probe may take if that is less.
	unconditionalHedgeDelay  = 250 * time.Millisecond
	unconditionalHedgeFactor = 8
	// maxRefusalCount ends failover at a node that is ready: a shard without a quorum is refused by every node. An
	// unready one may be among the many nodes of a site that is cut off.
	maxRefusalCount = 3
	// retryBurst is the number of hedges, and retries after overload, that can be sent at once.
	retryBurst = 32
)

// call runs one request with failover and hedging. A request is hedged when its node is silent or reports
// that it is slow, never for its own duration: a node that is busy with a long query still answers a probe.
// See journal/decisions/client-hedging.md.
type call[T any] struct {
	analyst *Analyst
	send    func(context.Context, *replica) (T, error)
	// refusalCount leaves out refusals for overload, and hasRefusal includes them.
	refusalCount atomic.Int32
	hasRefusal   atomic.Bool
}

type outcome[T any] struct {
	reply T
	err   error
	// isFinal is false if another node should be tried.
	isFinal bool
}

// sendWithFailover calls send on one node after another until one answers.
func sendWithFailover[T any](
	ctx context.Context, analyst *Analyst, send func(context.Context, *replica) (T, error),
) (reply T, err error) {
	if len(analyst.replicas) == 0 {
		return reply, errors.New("the analyst client has no aggregator address")
	}
	analyst.retryLimiter.CountRequest()
	c := call[T]{analyst: analyst, send: send}
	result := c.tryReplicas(ctx, analyst.rankReplicas())
	if result.err != nil && ctx.Err() != nil {
		return reply, ctx.Err()
	}
	return result.reply, result.err
}

// tryReplicas sends the request to the first of replicas, with the others as its backup.
func (c *call[T]) tryReplicas(ctx context.Context, replicas []*replica) outcome[T] {
	if len(replicas) == 0 {
		return outcome[T]{}
	}
	a := &attempt{analyst: c.analyst, replica: replicas[0], start: time.Now(), wasSlow: replicas[0].isSlow.Load()}
	a.backups.Store(new(replicas[1:]))
	hedged := hedge.Call[outcome[T]]{
		Replica: &a.replica.Replica, Limiter: &c.analyst.retryLimiter,
		Primary: func(ctx context.Context) outcome[T] { return c.tryReplica(ctx, a.replica) },
		Backup:  func(ctx context.Context) outcome[T] { return c.tryReplicas(ctx, *a.backups.Load()) },
		IsFinal: func(result outcome[T]) bool { return result.isFinal },
		Combine: func(primary, backup outcome[T]) outcome[T] { return combineOutcomes(a.replica, primary, backup) },
		Delay:   silenceThreshold,
		Check: func() (hedge.Progress, time.Duration) {
			progress := max(a.checkLiveness(c.hasRefusal.Load()), a.checkSlowness())
			return progress, max(minCheckInterval, time.Since(a.start)/16)
		},
	}
	return hedged.Run(ctx)
}

func (c *call[T]) tryReplica(ctx context.Context, replica *replica) outcome[T] {
	c.analyst.requestCount.Add(1)
	start := time.Now()
	reply, err := c.send(ctx, replica)
	if err == nil {
		replica.recordAnswer(time.Since(start))
	}
	result := outcome[T]{reply: reply, err: err}
	refusal, isRefusal := errors.AsType[*Error](err)
	switch {
	case err == nil, isRefusal && !refusal.IsTemporary():
		result.isFinal = true
	case isRefusal && refusal.Code == CodeOverloaded:
		c.hasRefusal.Store(true)
		result.isFinal = !c.analyst.retryLimiter.TakeToken()
	case isRefusal:
		c.hasRefusal.Store(true)
		count := int(c.refusalCount.Add(1))
		result.isFinal = count == len(c.analyst.replicas) || count >= maxRefusalCount && replica.checkReadiness(ctx)
	case ctx.Err() == nil:
		replica.markDown()
	}
	return result
}

// combineOutcomes prefers an answer to a refusal, and a refusal to a transport error.
func combineOutcomes[T any](failed *replica, primary, backup outcome[T]) outcome[T] {
	refusal, isPrimaryRefused := errors.AsType[*Error](primary.err)
	_, isBackupRefused := errors.AsType[*Error](backup.err)
	if backup.isFinal && backup.err == nil && isPrimaryRefused && refusal.Code != CodeOverloaded {
		failed.StartPenalty(refusalPenalty)
	}
	switch {
	case backup.isFinal, isBackupRefused:
		return backup
	case isPrimaryRefused:
		return primary
	}
	return outcome[T]{err: errors.Join(primary.err, backup.err)}
}

// attempt is one request to one node.
type attempt struct {
	analyst *Analyst
	replica *replica
	start   time.Time
	wasSlow bool // At start.
	// backups holds the untried nodes in order of preference.
	backups atomic.Pointer[[]*replica]
}

// checkSlowness moves a request from a node that has become slow since its start. One that started on a slow node had
// no better choice.
func (a *attempt) checkSlowness() hedge.Progress {
	backups := *a.backups.Load()
	if !a.wasSlow && a.replica.isSlow.Load() && len(backups) > 0 && backups[0].getLoad() < slowNodeLoad {
		return hedge.Late
	}
	return hedge.Working
}

// checkLiveness probes a silent node, and diagnoses the request.
func (a *attempt) checkLiveness(hasRefusal bool) hedge.Progress {
	if len(a.analyst.replicas) == 1 {
		return hedge.Working
	}
	now, probeContext := time.Now(), a.analyst.probeContext
	silentSince, deadline := a.replica.getSilence()
	roundTrip := a.replica.getToleratedSilence()
	hasResponded := a.replica.checkResponseSince(probeContext, now.Add(-max(roundTrip, now.Sub(a.start)/8)), now)
	// The other nodes are probed just early enough for their responses to arrive by the deadline.
	if hasResponded || silentSince.IsZero() || now.Before(deadline.Add(-roundTrip)) {
		return hedge.Working
	}
	if hasRefusal && now.Sub(deadline) > unconditionalHedgeDelay {
		return hedge.Lost // After a live node has refused, do not wait for nodes that are paused.
	}
	// A response from another node shows that the silence is not a stall of this process or of all nodes.
	backups := *a.backups.Load()
	index := slices.IndexFunc(backups, func(other *replica) bool {
		return other.checkResponseSince(probeContext, silentSince, now)
	})
	if index < 0 || !now.After(deadline) {
		return hedge.Working
	}
	a.replica.markDown()
	a.backups.Store(new(slices.Concat(backups[index:index+1], backups[:index], backups[index+1:])))
	if now.Sub(silentSince) > min(unconditionalHedgeDelay, unconditionalHedgeFactor*deadline.Sub(silentSince)) {
		return hedge.Stalled
	}
	return hedge.Late
}
