package aggregator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
)

// maxRoundTokens lets a request on an idle node confirm its catalog and read the cuts without waiting for a tick.
const maxRoundTokens = 3

// round is the requests' reads and confirmations that start together. Their probes share one write to each peer, and
// so do the replies.
type round struct {
	reads []*cutRead
	// confirmed is nil unless a request waits for the catalog. It is closed once the fields after it are set.
	confirmed                   chan struct{}
	isConfirmed, expectsCatalog bool
}

// roundQueue starts at most one round for each tick, after a burst of maxRoundTokens. So the messages and the core's
// wakeups do not grow with the rate of requests. A node's only request does not wait, since none would share its round.
type roundQueue struct {
	countRequests func() int
	// wakeup has capacity 1.
	wakeup chan struct{}

	mutex      sync.Mutex
	next       *round
	tokenCount int
}

// joinRound calls join on a round that has not started.
func (q *roundQueue) joinRound(join func(*round)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &round{}
		if q.tokenCount == 0 && q.countRequests() <= 1 {
			q.tokenCount++
		}
		if q.tokenCount > 0 {
			select {
			case q.wakeup <- struct{}{}:
			default:
			}
		}
	}
	join(q.next)
}

func (q *roundQueue) addToken() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tokenCount = min(q.tokenCount+1, maxRoundTokens)
}

// takeRound returns nil unless a round may start.
func (q *roundQueue) takeRound() (r *round) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next != nil && q.tokenCount > 0 {
		r, q.next, q.tokenCount = q.next, nil, q.tokenCount-1
	}
	return r
}

// startRound runs under Node.mutex.
func (n *Node) startRound() {
	r := n.rounds.takeRound()
	if r == nil {
		return
	}
	if r.confirmed != nil {
		n.core.ConfirmCatalog(func(isConfirmed bool) {
			r.isConfirmed, r.expectsCatalog = isConfirmed, n.core.ExpectsCatalog()
			close(r.confirmed)
		})
	}
	placement := n.GetCatalog().Placement
	isUnknown := func(code chain.ShardCode) bool { return int(code) >= len(placement.Shards) }
	for _, read := range r.reads {
		if read.placementNumber != placement.Number || slices.ContainsFunc(read.shards, isUnknown) {
			read.finishRead(func() error { return replica.ErrPlacementChanged })
			continue
		}
		n.cuts.StartRead(read.shards, func(verdicts []cut.Verdict) {
			read.finishRead(func() error {
				return n.config.Budget.CatchPanic(func() error {
					read.pin(verdicts)
					return nil
				})
			})
		})
	}
}

// ConfirmCatalog reports whether the catalog has every edit that was acknowledged before the call. If only a newer
// catalog prevents that, it waits for it, as a query does.
func (n *Node) ConfirmCatalog(ctx context.Context) bool {
	const timeout = 2 * time.Second
	for deadline := time.Now().Add(timeout); ; {
		var joined *round
		n.rounds.joinRound(func(r *round) {
			joined = r
			if r.confirmed == nil {
				r.confirmed = make(chan struct{})
			}
		})
		select {
		case <-joined.confirmed:
			if joined.isConfirmed || !joined.expectsCatalog || time.Now().After(deadline) {
				return joined.isConfirmed
			}
		case <-ctx.Done():
			return false
		case <-n.stopped:
			return false
		}
	}
}

// cutRead is one call of AwaitCuts.
type cutRead struct {
	placementNumber uint64
	shards          []chain.ShardCode
	pin             func([]cut.Verdict)
	isFinished      atomic.Bool
	// result has capacity 1.
	result chan error
}

// finishRead calls finish for the result, unless it has been called before.
func (r *cutRead) finishRead(finish func() error) {
	if !r.isFinished.Swap(true) {
		r.result <- finish()
	}
}

// AwaitCuts calls pin with a verdict for each of shards, whose cut is at least as new as every answer and ack that any
// node had given before the call. pin runs under the node's mutex, while the reader's data is that of those cuts, and
// must not change the verdicts. It is not called if AwaitCuts fails, as with replica.ErrPlacementChanged if the node
// has another placement number.
func (n *Node) AwaitCuts(
	ctx context.Context, placementNumber uint64, shards []chain.ShardCode, pin func([]cut.Verdict),
) error {
	read := &cutRead{placementNumber: placementNumber, shards: shards, pin: pin, result: make(chan error, 1)}
	n.rounds.joinRound(func(r *round) { r.reads = append(r.reads, read) })
	select {
	case err := <-read.result:
		return err
	case <-ctx.Done():
		read.finishRead(ctx.Err)
	case <-n.stopped:
		read.finishRead(func() error { return errStopped })
	}
	return <-read.result
}
