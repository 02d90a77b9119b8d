package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// minWindowBytes bounds the pushes of a class that are being replicated. It is wide enough to keep the cores, the disk
	// and the network busy together. Its purpose is to keep the replicas close to each other in the order of their writes:
	// a push is acked when the last of them has written it. See journal/decisions/peer-batching.md.
	minWindowBytes = 160 << 10
	// minLiveBurstBytes is about 50 releases.
	minLiveBurstBytes = 256 << 10
	// maxLiveAdvance is the most released time that a live push covers. A store that sends more was offline.
	maxLiveAdvance = 3 * time.Hour
	// A live push has at most maxLiveDayCount days and maxLiveBreakdownCellCount cells of breakdowns, which leaves room
	// for an hour's usual late returns. One with more is a recall, or a day's close.
	maxLiveDayCount, maxLiveBreakdownCellCount = 8, 32
	// pushOverheadBytes is the fixed work and memory of a push, as the bytes of cells that cost the same.
	pushOverheadBytes = 1 << 10
	// syncStepDuration is about the CPU time of minWindowBytes. A disk that syncs in half of it needs no wider window.
	syncStepDuration = 4 * TickInterval
	// maxWindowBytes bounds the reasons to widen a window.
	maxWindowBytes = 4 << 20
	// A gateway that finds the queue full retries after one to two times retryDelay, about the time to drain it.
	retryDelay = 2 * time.Second
)

// pushQueue holds the pushes of one class.
//
// admittedBytes is the cost of the requests in state admissionGranted. Every request ends through releaseAdmission, or
// the window would shrink for good.
type pushQueue struct {
	// sweep is sorted by shard, and is admitted before arrivals, which then become the next sweep. A publication thus
	// changes few shards, and their stores share its snapshots and sums. See journal/decisions/storm-cost.md.
	sweep, arrivals             []*request
	waitingBytes, admittedBytes int
	// latencyWindowBytes is the window that a distant quorum or a slow disk calls for, as far as it has opened.
	latencyWindowBytes int
}

type admissionState int

const (
	admissionNone admissionState = iota
	admissionQueued
	admissionGranted
)

func (r *request) getCostBytes() int { return r.size + pushOverheadBytes }

func (n *Node) classifyPush(r *request) share.Class {
	delta, heldThrough := r.message.GetPush(), r.session.store.summary.GetReleasedThrough()
	wasOffline := heldThrough > 0 && delta.Summary.GetReleasedThrough()-heldThrough > int64(maxLiveAdvance.Seconds())
	if wasOffline || n.getPriority(r.size) == wire.PriorityBacklog || len(delta.Blocks) > maxLiveDayCount ||
		countBreakdownCells(delta) > maxLiveBreakdownCellCount {
		return share.Backlog
	}
	return share.Live
}

// countBreakdownCells ignores a malformed block, which the join rejects.
func countBreakdownCells(delta *wire.Delta) (count int) {
	buffer := make([]cell.Cell, 0, 128)
	for _, block := range delta.Blocks {
		cells, _ := cell.DecodeRows(buffer, cell.Day(block.Day), block.Cells)
		for index := range cells {
			if view := cells[index].View; view == cell.ViewBreakdownIn || view == cell.ViewWeeklyIn {
				count++
			}
		}
	}
	return count
}

// queuePush makes r wait for the window. If the queue is full it refuses r, which loses nothing: the gateway keeps its
// state. The retry delay is random, so that refused gateways do not return together.
func (n *Node) queuePush(r *request) {
	queue := &n.pushQueues[n.classifyPush(r)]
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
	live, backlog := &n.pushQueues[share.Live], &n.pushQueues[share.Backlog]
	n.fillWindow(share.Live, max(minWindowBytes, getLiveWindowBytes(live.waitingBytes), live.latencyWindowBytes))
	windowBytes := max(minWindowBytes, backlog.latencyWindowBytes)
	if live.waitingBytes > 0 {
		windowBytes = 1
	} else if backlog.waitingBytes > 0 && n.GetBacklogWindowScale != nil {
		windowBytes = int(float64(windowBytes) * n.GetBacklogWindowScale())
	}
	n.fillWindow(share.Backlog, windowBytes)
}

// widenWindows runs at each tick. A push stays in the window for two round trips or two syncs, so the window holds
// minWindowBytes for each step of that time. It opens at the same rate: a burst would delay the probes behind it, and
// the acks would repeat it in each round. See journal/decisions/sites.md and journal/decisions/slow-disks.md.
func (n *Node) widenWindows() {
	syncDuration := n.syncs.GetDelay(n.GetTime())
	for class := range n.pushQueues {
		queue := &n.pushQueues[class]
		queue.latencyWindowBytes = max(queue.computeWindowBytes(n.quorumRoundTrip, TickInterval),
			queue.computeWindowBytes(syncDuration, syncStepDuration))
	}
}

func (q *pushQueue) computeWindowBytes(latency, stepDuration time.Duration) int {
	stepCount, tickCount := 1+int(2*latency/stepDuration), int(stepDuration/TickInterval)
	return min(stepCount*minWindowBytes, q.admittedBytes+minWindowBytes/tickCount, maxWindowBytes)
}

// getLiveWindowBytes widens the window for a long queue. On busy cores a round of replication takes far longer
// than on idle ones, whatever its size, so the number of rounds must not grow with the number of stores.
func getLiveWindowBytes(waitingBytes int) int {
	const queueDivisor = 64
	return min(waitingBytes/queueDivisor, maxWindowBytes)
}

// fillWindow admits the next push while less than windowBytes is admitted. It ignores that push's size, or one larger
// than the window would wait forever.
func (n *Node) fillWindow(class share.Class, windowBytes int) {
	queue := &n.pushQueues[class]
	for queue.waitingBytes > 0 && queue.admittedBytes < windowBytes && n.CanAdmit(class) {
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
			r.admission, r.admittedAt = admissionGranted, n.GetTime()
			queue.admittedBytes += r.getCostBytes()
			n.advanceRequest(r.session)
		}
	}
}

// GetLiveDemand reports whether any live push is queued or admitted, and whether many are queued.
func (n *Node) GetLiveDemand() (hasLivePushes, hasLiveBurst bool) {
	live := &n.pushQueues[share.Live]
	return live.waitingBytes+live.admittedBytes > 0, live.waitingBytes >= minLiveBurstBytes
}

// releaseAdmission takes r out of the window. A queued r stays in its queue, which skips it, because a removal from the
// middle would cost the queue's length.
func (n *Node) releaseAdmission(r *request) {
	if r.admission == admissionGranted {
		r.queue.admittedBytes -= r.getCostBytes()
	}
	r.admission = admissionNone
}
