// Package pace spreads a burst of queued work over a deadline. It has no clock and no I/O.
// See journal/decisions/ingest-pacing.md.
package pace

import "time"

// Quantum is the period whose work becomes due at once, so that it shares messages, fsyncs and publications.
const Quantum = 16 * time.Millisecond

// minPeakBytes keeps ordinary traffic, and the storm of a small chain, from waiting for the deadline.
const minPeakBytes = 4000 << 10

// Pacer decides when the next entry of one queue is due. The zero value is ready.
//
// Its rate is the lowest that drains the longest queue since the queue was last empty within drainTime. A rate that
// followed the current length would fall as the queue does, and never finish. So no entry is due later than drainTime
// after its arrival, whatever the size of the burst.
type Pacer struct {
	peakBytes int
	// dueTime is when the rate has covered the entries taken so far.
	dueTime time.Duration
}

// IsDue reports whether the next entry is due at now, which is read from a monotonic clock.
func (p *Pacer) IsDue(now time.Duration) bool { return p.dueTime < now.Truncate(Quantum)+Quantum }

// RecordEntry accounts for an entry of costBytes that has left the queue, in which remainingBytes still wait. An entry
// that was not due is free: it used idle time, and must not delay the next ones.
func (p *Pacer) RecordEntry(now, drainTime time.Duration, costBytes, remainingBytes int) {
	p.peakBytes = max(p.peakBytes, costBytes+remainingBytes)
	if p.IsDue(now) {
		bytesPerSecond := float64(max(minPeakBytes, p.peakBytes)) / drainTime.Seconds()
		duration := time.Duration(float64(costBytes) / bytesPerSecond * float64(time.Second))
		// A caller that was not scheduled for a few quanta may catch up.
		const maxLag = 3 * Quantum
		p.dueTime = max(p.dueTime, now-maxLag) + duration
	}
	if remainingBytes == 0 {
		p.peakBytes = 0
	}
}
