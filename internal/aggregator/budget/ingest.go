package budget

import "time"

// ingestIdleDelay is the time without a request after which ingest may use its spare permits.
const ingestIdleDelay = time.Second

// AcquireIngestPermit waits, in order of arrival, for the right to compute one step of ingest: a handshake's flight, a
// read from a gateway, or a join. Those take under a millisecond. A quarter of the cores have a permit, and the network
// and the log then take as much again, so a read finds an idle core in a storm. While there are no reads, half have
// one. A holder that blocks or computes for longer than leaseDuration loses its permit, so neither a large delta nor a
// stalled disk or connection delays the others. See journal/ingest-slots.md.
func (b *Budget) AcquireIngestPermit() (release func()) {
	permits, sparePermits := b.ingestPermits, b.spareIngestPermits
	if time.Since(time.Unix(0, b.lastRequestTime.Load())) < ingestIdleDelay {
		sparePermits = nil
	}
	select {
	case permits <- struct{}{}:
	case sparePermits <- struct{}{}:
		permits = sparePermits
	}
	lease := time.AfterFunc(leaseDuration, func() { <-permits })
	return func() {
		if lease.Stop() {
			<-permits
		}
	}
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
	// PushQueue is for each of the two priorities, so backlogs cannot displace live stores.
	PushQueue int
}

// GetIngestBytes divides half as much memory as requests have.
func (b *Budget) GetIngestBytes() IngestBytes {
	share := int(b.maxBytes / 10)
	return IngestBytes{Uploads: 3 * share, PushQueue: share}
}
