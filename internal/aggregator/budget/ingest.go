package budget

import (
	"context"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
)

const (
	// joinLead is how much earlier than a join a gateway's step must have arrived to go before it.
	joinLead = 200 * time.Millisecond
	// sharePollInterval is how often a new handshake asks for its share again.
	sharePollInterval = time.Millisecond
)

func (b *Budget) getDemand() share.Demand {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return share.Demand{
		PageDelay: b.estimateBacklog(), HasPages: b.interactiveCount > 0, HasLiveBurst: b.hasLiveBurst.Load(),
	}
}

// CanStartIngest reports whether a push or a handshake of class may start. Work that has started is never delayed for
// its share, since cuts and other replicas can be waiting for it.
func (b *Budget) CanStartIngest(class share.Class) bool {
	demand := b.getDemand()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.ledger.CanStart(class, time.Since(b.startTime), demand)
}

// GetBacklogWindowScale is share.Ledger.GetBacklogWindowScale.
func (b *Budget) GetBacklogWindowScale() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.ledger.GetBacklogWindowScale(time.Since(b.startTime))
}

func (b *Budget) chargeIngest(class share.Class, cpuTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.ledger.Charge(class, time.Since(b.startTime), cpuTime)
}

// getPushClass returns the class that pays for pushes. One publication covers pushes of both classes and of all
// replicas, so their cost goes to the class that this node is mainly admitting.
func (b *Budget) getPushClass() share.Class {
	if b.hasLivePushes.Load() {
		return share.Live
	}
	return share.Backlog
}

// RunIngest charges the duration of work to ingest. It is for what pushes cause without a permit, such as the
// maintenance of sums.
func (b *Budget) RunIngest(work func()) {
	start := time.Now()
	work()
	b.chargeIngest(b.getPushClass(), time.Since(start))
}

// AcquireIngestPermit waits, in order of arrival, for the right to compute a read from a gateway, which takes under a
// millisecond. A holder that blocks or computes for longer than leaseDuration loses its permit, so neither a large
// delta nor a stalled disk or connection delays the others. See journal/decisions/ingest-slots.md.
func (b *Budget) AcquireIngestPermit() (release func()) {
	return b.acquireIngestPermit(b.getPushClass(), 0)
}

// AcquireHandshakePermit is AcquireIngestPermit for a flight of a handshake.
func (b *Budget) AcquireHandshakePermit() (release func()) {
	return b.acquireIngestPermit(share.Backlog, 0)
}

// AwaitHandshakeShare returns once a new handshake may start. A connected store fails over to its standby connection,
// so nearly all handshakes are those of stores that were offline.
func (b *Budget) AwaitHandshakeShare(ctx context.Context) error {
	for !b.CanStartIngest(share.Backlog) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(sharePollInterval):
		}
	}
	return nil
}

// RunJoin runs join under an ingest permit. Read barriers can be waiting for it, so it goes ahead of the thousands of
// gateways that queue in a storm. Its time after the lease is charged too.
func (b *Budget) RunJoin(join func()) {
	class := b.getPushClass()
	defer b.acquireIngestPermit(class, joinLead)()
	start := time.Now()
	join()
	if overrun := time.Since(start) - leaseDuration; overrun > 0 {
		b.chargeIngest(class, overrun)
	}
}

// acquireIngestPermit charges class for the time until the release or the end of the lease.
func (b *Budget) acquireIngestPermit(class share.Class, lead time.Duration) (release func()) {
	arrival := time.Now()
	_ = b.ingestPermits.acquirePermit(context.Background(), arrival.Add(-lead)) // It fails only if its context ends.
	start := time.Now()
	b.ingestPermits.setCapacity(b.ledger.CountPermits(b.getDemand()))
	endPermit := func() {
		b.ingestPermits.releasePermit()
		b.chargeIngest(class, time.Since(start))
	}
	lease := time.AfterFunc(leaseDuration, endPermit)
	return func() {
		if lease.Stop() {
			endPermit()
		}
	}
}

// SetLiveDemand records whether any live push is queued or being replicated, and whether many are queued.
func (b *Budget) SetLiveDemand(hasLivePushes, hasLiveBurst bool) {
	b.hasLivePushes.Store(hasLivePushes)
	b.hasLiveBurst.Store(hasLiveBurst)
}

// IsBusy reports whether interactive requests wait for the cores, or just have.
func (b *Budget) IsBusy() bool {
	demand := b.getDemand()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.ledger.IsOutranked(share.Live, time.Since(b.startTime), demand)
}

// IsAtPeak reports whether requests compete with a live burst. Work that no request and no connected store needs then
// waits. See journal/decisions/page-path.md.
func (b *Budget) IsAtPeak() bool {
	return b.hasLiveBurst.Load() && b.CountInteractiveRequests() >= max(2, b.GetPermitCount(Interactive)/2)
}

// CountInteractiveRequests returns the number of interactive requests and sub-queries in progress.
func (b *Budget) CountInteractiveRequests() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.interactiveCount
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
