package budget

import "time"

// AcquireIngestSlot waits, in order of arrival, for the right to compute one step of ingest: a handshake's flight, a
// read from a gateway, or a join. Those take under a millisecond, and half of the cores have a slot, so a read finds an
// idle core in a storm. A holder that blocks or computes for longer than leaseDuration loses its slot, so neither a
// large delta nor a stalled disk or connection delays the others. See journal/ingest-slots.md.
func (b *Budget) AcquireIngestSlot() (release func()) {
	b.ingestSlots <- struct{}{}
	lease := time.AfterFunc(leaseDuration, b.releaseIngestSlot)
	return func() {
		if lease.Stop() {
			b.releaseIngestSlot()
		}
	}
}

func (b *Budget) releaseIngestSlot() { <-b.ingestSlots }
