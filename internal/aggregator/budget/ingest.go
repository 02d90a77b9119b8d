package budget

import (
	"context"
	"time"

	"github.com/storesum/storesum/internal/cores"
)

const (
	// ingestIdleDelay is the time without a request after which ingest may use half of the cores.
	ingestIdleDelay = time.Second
	// After a wait of maxIngestWait for a permit, in which the node was never idle, it may too, for ingestIdleDelay. The
	// holder then shares its core with many threads, and gateways would time out.
	maxIngestWait = 100 * time.Millisecond
	// maxIngestPause is the longest that ingest waits for requests. It is under the time after which peers take a replica
	// for stalled.
	maxIngestPause = 24 * time.Millisecond
	// joinLead is how much earlier than a join a gateway's step must have arrived to go before it.
	joinLead = 200 * time.Millisecond
	// busyHandshakeInterval leaves handshakes a twentieth of a core.
	busyHandshakeInterval = 8 * time.Millisecond
)

// AcquireIngestPermit waits, in order of arrival, for the right to compute a handshake's flight or a read from a
// gateway. Those take under a millisecond. A quarter of the cores have a permit, and the network and the log then take
// as much again, so a read finds an idle core in a storm. While there are no reads, half have one. A holder that blocks
// or computes for longer than leaseDuration loses its permit, so neither a large delta nor a stalled disk or connection
// delays the others. See journal/decisions/ingest-slots.md.
func (b *Budget) AcquireIngestPermit() (release func()) { return b.acquireIngestPermit(time.Now()) }

// AcquireJoinPermit is AcquireIngestPermit for a join. Read barriers can be waiting for that, so it goes ahead of the
// thousands of gateways that queue in a storm.
func (b *Budget) AcquireJoinPermit() (release func()) {
	return b.acquireIngestPermit(time.Now().Add(-joinLead))
}

func (b *Budget) acquireIngestPermit(orderTime time.Time) (release func()) {
	arrival, coresPerPermit := time.Now(), 2
	if arrival.Sub(time.Unix(0, b.lastRequestTime.Load())) < ingestIdleDelay &&
		arrival.Sub(time.Unix(0, b.lastLongIngestWaitTime.Load())) > ingestIdleDelay {
		coresPerPermit = 4
	}
	b.ingestPermits.setCapacity(max(1, b.GetPermitCount(Interactive)/coresPerPermit))
	_ = b.ingestPermits.acquirePermit(context.Background(), orderTime) // It fails only if its context ends.
	if busyDuration := b.awaitPause(); min(busyDuration, time.Since(arrival)) > maxIngestWait {
		b.lastLongIngestWaitTime.Store(time.Now().UnixNano())
		cores.ReportOverload()
	}
	lease := time.AfterFunc(leaseDuration, b.ingestPermits.releasePermit)
	return func() {
		if lease.Stop() {
			b.ingestPermits.releasePermit()
		}
	}
}

// SetLiveBurst records whether the releases of many connected stores are queued.
func (b *Budget) SetLiveBurst(hasLiveBurst bool) { b.hasLiveBurst.Store(hasLiveBurst) }

// IsAtPeak reports whether requests compete with a live burst. Work that no request and no connected store needs then
// waits. See journal/decisions/page-path.md.
func (b *Budget) IsAtPeak() bool {
	return b.hasLiveBurst.Load() && b.CountInteractiveRequests() >= max(2, b.GetPermitCount(Interactive)/2)
}

// PaceHandshake delays a gateway's new handshake at a peak. A connected store fails over to its standby connection, so
// nearly all handshakes are those of stores that were offline.
func (b *Budget) PaceHandshake() {
	if b.IsAtPeak() {
		time.Sleep(busyHandshakeInterval)
	}
}

// addInteractive counts an interactive request. It requires mutex, as does removeInteractive.
//
// Ingest pauses for the first request after an idle time, which then has every core, and shards that do not change
// during its barrier. The pause is at most twice that idle time, so ingest keeps a third of its share at any load, and
// all of it on a node that is never idle.
func (b *Budget) addInteractive() {
	b.interactiveCount++
	if b.interactiveCount == 1 {
		b.busyTime, b.idle = time.Now(), make(chan struct{})
	}
}

func (b *Budget) removeInteractive() {
	b.interactiveCount--
	if b.interactiveCount == 0 {
		b.idleTime = time.Now()
		close(b.idle)
	}
}

// awaitPause waits for the end of ingest's pause, and returns how long the node has had requests without a break.
func (b *Budget) awaitPause() (busyDuration time.Duration) {
	b.mutex.Lock()
	idleDuration, idle := b.busyTime.Sub(b.idleTime), b.idle
	if b.interactiveCount > 0 {
		busyDuration = time.Since(b.busyTime)
	}
	b.mutex.Unlock()
	if remaining := 2*min(maxIngestPause/2, idleDuration) - busyDuration; remaining > 0 {
		select {
		case <-idle:
		case <-time.After(remaining):
		}
	}
	return busyDuration
}

// CountInteractiveRequests returns the number of interactive requests and sub-queries in progress.
func (b *Budget) CountInteractiveRequests() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.interactiveCount
}

// IsShedding reports whether the node has just refused a request for lack of CPU time.
func (b *Budget) IsShedding() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.lastShedTime) < recoveryDuration
}

// IngestBytes bounds what gateways can make a node hold. Queries cannot use it, so they never stop ingest.
type IngestBytes struct {
	// Uploads is for the requests that arrive in fragments.
	Uploads int
	// Downloads is for the restored states that are being sent.
	Downloads int
	// PushQueue is for each of the two priorities, so backlogs cannot displace live stores.
	PushQueue int
}

// GetIngestBytes divides 80% as much memory as requests have.
func (b *Budget) GetIngestBytes() IngestBytes {
	share := int(b.maxBytes / 10)
	return IngestBytes{Uploads: 3 * share, Downloads: 3 * share, PushQueue: share}
}
