package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/storesum/storesum/internal/aggregator/pace"
	"github.com/storesum/storesum/internal/wire"
)

// minWindowBytes bounds the pushes that are being replicated. It is wide enough to keep the cores, the disk and the
// network busy together. Its purpose is to keep the replicas close to each other in the order of their writes: a push
// is acked when the last of them has written it. See journal/decisions/peer-batching.md.
var minWindowBytes = [wire.PriorityCount]int{wire.PriorityLive: 160 << 10, wire.PriorityBacklog: 160 << 10}

// drainTimes is how long a queue may take while queries are in progress. Without any, it drains as fast as it can.
var drainTimes = [wire.PriorityCount]time.Duration{
	wire.PriorityLive: 1300 * time.Millisecond, wire.PriorityBacklog: 7 * time.Second,
}

const (
	// backlogSlowdown moves the backlog out of a storm's peak, which lasts while live pushes wait.
	backlogSlowdown = 8
	// minLiveBurstBytes is about 50 releases.
	minLiveBurstBytes = 256 << 10
	// maxLiveAdvance is the most released time that a live push covers. A store that sends more was offline.
	maxLiveAdvance = 3 * time.Hour
	// pushOverheadBytes is the fixed work and memory of a push, as the bytes of cells that cost the same.
	pushOverheadBytes = 1 << 10
	// saturatedWindowScale widens the windows while each step of a round waits for the scheduler. Ingest would otherwise
	// leave its share of the cores unused.
	saturatedWindowScale = 8
	// maxWindowBytes bounds the other reasons to widen a window.
	maxWindowBytes = 4 << 20
	// A gateway that finds the queue full retries after one to two times retryDelay, about the time to drain it.
	retryDelay = 2 * time.Second
)

// pushQueue holds the pushes of one priority.
//
// admittedBytes is the cost of the requests in state admissionGranted. Every request ends through releaseAdmission, or
// the window would shrink for good.
type pushQueue struct {
	// sweep is sorted by shard, and is admitted before arrivals, which then become the next sweep. A publication thus
	// changes few shards, and their stores share its snapshots and sums. See journal/decisions/storm-cost.md.
	sweep, arrivals             []*request
	waitingBytes, admittedBytes int
	pacer                       pace.Pacer
	// distantWindowBytes is the window that the distance to a quorum calls for, as far as it has opened.
	distantWindowBytes int
}

type admissionState int

const (
	admissionNone admissionState = iota
	admissionQueued
	admissionGranted
)

func (r *request) getCostBytes() int { return r.size + pushOverheadBytes }

// selectQueue returns the backlog queue for a large push, and for the small one of a store that has been offline.
func (n *Node) selectQueue(r *request) *pushQueue {
	heldThrough := r.session.store.summary.GetReleasedThrough()
	advanceSeconds := r.message.GetPush().Summary.GetReleasedThrough() - heldThrough
	if heldThrough > 0 && advanceSeconds > int64(maxLiveAdvance.Seconds()) {
		return &n.pushQueues[wire.PriorityBacklog]
	}
	return &n.pushQueues[n.getPriority(r.size)]
}

// queuePush makes r wait for the window. If the queue is full it refuses r, which loses nothing: the gateway keeps its
// state. The retry delay is random, so that refused gateways do not return together.
func (n *Node) queuePush(r *request) {
	queue := n.selectQueue(r)
	if queue.waitingBytes >= n.MaxQueuedPushBytes {
		n.counters.ShedPushes++
		delay := retryDelay + time.Duration(n.GetRandom()%uint64(retryDelay))
		refusal := &wire.Refusal{Message: "the ingest queue is full", RetryAfterMs: uint32(delay.Milliseconds())}
		n.replyToRequest(r.session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}})
		return
	}
	r.admission, r.queue = admissionQueued, queue
	queue.arrivals = append(queue.arrivals, r)
	queue.waitingBytes += r.getCostBytes()
}

// admitPushes fills the windows. While live pushes wait, the backlog advances one push at a time: a reconnect storm
// neither delays the stores that are current nor starves.
func (n *Node) admitPushes() {
	live, backlog := &n.pushQueues[wire.PriorityLive], &n.pushQueues[wire.PriorityBacklog]
	scale := 1
	if live.waitingBytes+backlog.waitingBytes > 0 && n.IsSaturated() {
		scale = saturatedWindowScale
	}
	n.fillWindow(wire.PriorityLive, max(scale*minWindowBytes[wire.PriorityLive], getLiveWindowBytes(live.waitingBytes),
		live.distantWindowBytes))
	if live.waitingBytes > 0 {
		n.fillWindow(wire.PriorityBacklog, 1)
	} else {
		n.fillWindow(wire.PriorityBacklog, max(scale*minWindowBytes[wire.PriorityBacklog], backlog.distantWindowBytes))
	}
}

// widenWindows runs at each tick. A push stays in the window for two round trips, so the window holds minWindowBytes
// for each tick of that time. It opens at the same rate: a burst would delay the probes behind it, and the acks would
// repeat it in each round. See journal/decisions/sites.md.
func (n *Node) widenWindows() {
	for priority := range n.pushQueues {
		queue, stepBytes := &n.pushQueues[priority], minWindowBytes[priority]
		stepCount := 1 + int(2*n.quorumRoundTrip/TickInterval)
		queue.distantWindowBytes = min(stepCount*stepBytes, queue.admittedBytes+stepBytes, maxWindowBytes)
	}
}

// getLiveWindowBytes widens the window for a long queue. On busy cores a round of replication takes far longer
// than on idle ones, whatever its size, so the number of rounds must not grow with the number of stores.
func getLiveWindowBytes(waitingBytes int) int {
	const queueDivisor = 16
	return min(waitingBytes/queueDivisor, maxWindowBytes)
}

// fillWindow admits the next push while less than windowBytes is admitted. It ignores that push's size, or one larger
// than the window would wait forever. While queries are in progress, it admits only the pushes that are due.
func (n *Node) fillWindow(priority wire.Priority, windowBytes int) {
	queue, drainTime := &n.pushQueues[priority], drainTimes[priority]
	if priority == wire.PriorityBacklog && n.pushQueues[wire.PriorityLive].waitingBytes > 0 {
		drainTime *= backlogSlowdown
	}
	for queue.waitingBytes > 0 && queue.admittedBytes < windowBytes {
		now := n.GetTime()
		if !queue.pacer.IsDue(now) && n.hasBusyQueries(now) {
			return
		}
		if len(queue.sweep) == 0 {
			queue.sweep, queue.arrivals = queue.arrivals, nil
			slices.SortStableFunc(queue.sweep, func(a, b *request) int {
				return cmp.Compare(n.catalog.Stores[a.session.code].Shard, n.catalog.Stores[b.session.code].Shard)
			})
		}
		r := queue.sweep[0]
		queue.sweep[0], queue.sweep = nil, queue.sweep[1:]
		queue.waitingBytes -= r.getCostBytes()
		if r.admission == admissionQueued {
			r.admission, r.admittedAt = admissionGranted, now
			queue.pacer.RecordEntry(now, drainTime, r.getCostBytes(), queue.waitingBytes)
			queue.admittedBytes += r.getCostBytes()
			n.advanceRequest(r.session)
		}
	}
}

// HasLiveBurst reports whether the pushes of many current stores are waiting for admission.
func (n *Node) HasLiveBurst() bool {
	return n.pushQueues[wire.PriorityLive].waitingBytes >= minLiveBurstBytes
}

// hasBusyQueries reports whether a query needs the cores. One whose barrier is still crossing to another site does not.
func (n *Node) hasBusyQueries(now time.Duration) bool {
	waitingCount := len(n.barriers) - sort.Search(len(n.barriers), func(index int) bool {
		return n.barriers[index].startedAt+n.quorumRoundTrip > now+TickInterval
	})
	return n.CountQueries != nil && n.CountQueries() > waitingCount
}

// releaseAdmission takes r out of the window. A queued r stays in its queue, which skips it, because a removal from the
// middle would cost the queue's length.
func (n *Node) releaseAdmission(r *request) {
	if r.admission == admissionGranted {
		r.queue.admittedBytes -= r.getCostBytes()
	}
	r.admission = admissionNone
}
