package budget

import "time"

// AcquireIngestPermit waits, in order of arrival, for the right to compute one step of ingest: a handshake's flight, a
// read from a gateway, or a join. Those take under a millisecond, and half of the cores have a permit, so a read finds
// an idle core in a storm. A holder that blocks or computes for longer than leaseDuration loses its permit, so neither
// a large delta nor a stalled disk or connection delays the others. See journal/ingest-permits.md.
func (b *Budget) AcquireIngestPermit() (release func()) {
	b.ingestPermits <- struct{}{}
	lease := time.AfterFunc(leaseDuration, b.releaseIngestPermit)
	return func() {
		if lease.Stop() {
			b.releaseIngestPermit()
		}
	}
}

func (b *Budget) releaseIngestPermit() { <-b.ingestPermits }
