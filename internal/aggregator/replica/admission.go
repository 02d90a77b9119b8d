package replica

import (
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// laneWindowBytes bounds the pushes that are being replicated. It is wide enough to keep the cores, the disk and the
// network busy together. Its purpose is to keep the replicas close to each other in the order of their writes: a push
// is acked when the last of them has written it. See journal/peer-batching.md.
var laneWindowBytes = [wire.LaneCount]int{wire.LaneLive: 160 << 10, wire.LaneBacklog: 160 << 10}

const (
	// pushOverheadBytes is the fixed work and memory of a push, as the bytes of cells that cost the same.
	pushOverheadBytes = 1 << 10
	// maxQueuedPushBytes bounds the pushes that wait for the window in one lane. One push may pass it.
	maxQueuedPushBytes = 128 << 20
	// A gateway that finds the queue full retries after one to two times retryDelay, about the time to drain it.
	retryDelay = 2 * time.Second
)

// pushQueue is one lane's pushes.
type pushQueue struct {
	waiting       []*request
	waitingBytes  int
	admittedBytes int
}

type admissionState int

const (
	admissionNone admissionState = iota
	admissionQueued
	admissionGranted
)

func (r *request) getCostBytes() int { return r.size + pushOverheadBytes }

func (n *Node) queuePush(r *request) {
	lane := &n.lanes[getLane(r.size)]
	if lane.waitingBytes >= maxQueuedPushBytes {
		n.counters.ShedPushes++
		delay := retryDelay + time.Duration(n.GetRandom()%uint64(retryDelay))
		refusal := &wire.Refusal{Message: "the ingest queue is full", RetryAfterMs: uint32(delay.Milliseconds())}
		n.replyToRequest(r.session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}})
		return
	}
	r.admission = admissionQueued
	lane.waiting = append(lane.waiting, r)
	lane.waitingBytes += r.getCostBytes()
}

// admitPushes fills the windows. While live pushes wait, the backlog advances one push at a time.
func (n *Node) admitPushes() {
	live, backlog := &n.lanes[wire.LaneLive], &n.lanes[wire.LaneBacklog]
	n.fillWindow(live, getLiveWindowBytes(live.waitingBytes))
	if len(live.waiting) > 0 {
		n.fillWindow(backlog, 1)
	} else {
		n.fillWindow(backlog, laneWindowBytes[wire.LaneBacklog])
	}
}

// getLiveWindowBytes widens the window for a long queue. On busy cores a round of replication takes far longer
// than on idle ones, whatever its size, so the number of rounds must not grow with the number of stores.
func getLiveWindowBytes(waitingBytes int) int {
	const queueDivisor, maxWindowBytes = 16, 4 << 20
	return max(laneWindowBytes[wire.LaneLive], min(waitingBytes/queueDivisor, maxWindowBytes))
}

// fillWindow admits the next push, whatever its size, while less than windowBytes is admitted.
func (n *Node) fillWindow(lane *pushQueue, windowBytes int) {
	for len(lane.waiting) > 0 && lane.admittedBytes < windowBytes {
		r := lane.waiting[0]
		lane.waiting[0], lane.waiting = nil, lane.waiting[1:]
		lane.waitingBytes -= r.getCostBytes()
		if r.admission == admissionQueued {
			r.admission, r.admittedAt = admissionGranted, n.GetTime()
			lane.admittedBytes += r.getCostBytes()
			n.advanceRequest(r.session)
		}
	}
}

// releaseAdmission takes r out of the window. A queued r stays in its queue, which skips it.
func (n *Node) releaseAdmission(r *request) {
	if r.admission == admissionGranted {
		n.lanes[getLane(r.size)].admittedBytes -= r.getCostBytes()
	}
	r.admission = admissionNone
}
