// Package lease lets a relay prove that its peer confirmed no transaction with one copy, so that the loss of the peer's
// disk lost none. It does no I/O and reads no clock. The proof has two halves:
//
//  1. A Grantor confirms nothing with one copy within Duration of its start, or of a grant.
//  2. A Witness that has seen a grant in every Duration knows that the peer was always bound by rule 1.
//
// Silence counts only on the operator's assertion: a dead machine looks like one that serves tills behind a partition.
package lease

import "time"

const (
	// Duration is also the longest that a lease delays a till.
	Duration = 600 * time.Millisecond
	// driftMargin allows for clocks that run at different rates.
	driftMargin = Duration / 20
)

// Grantor is the side that confirms transactions.
type Grantor struct {
	expiry time.Time
	// IsDegraded is set while the peer is known to be behind, so that tills do not wait for it.
	IsDegraded bool
	// OverdueCount counts the transactions that wait only for the lease to expire.
	OverdueCount int
}

// NewGrantor returns the Grantor of a process that began to listen no later than now.
func NewGrantor(now time.Time) Grantor { return Grantor{expiry: now.Add(Duration)} }

// Grant extends the lease for a request that has arrived by now, unless a transaction would have to wait for that.
func (g *Grantor) Grant(now time.Time) bool {
	if g.IsDegraded || g.OverdueCount > 0 {
		return false
	}
	g.expiry = now.Add(Duration)
	return true
}

// GetRemaining returns the time until a transaction may be confirmed with one copy.
func (g *Grantor) GetRemaining(now time.Time) time.Duration { return g.expiry.Sub(now) }

// Witness is the side that watches. The zero value knows nothing.
type Witness struct {
	// lastSentAt is the last link of an unbroken chain of observations.
	lastSentAt time.Time
}

// Observe records a request that was sent at sentAt, and had a grant by now.
func (w *Witness) Observe(sentAt, now time.Time) {
	if w.HasEverything(now) {
		w.lastSentAt = sentAt
	}
}

// Reset records a grant from a peer that has lost nothing, and whose confirmed transactions the witness all has.
func (w *Witness) Reset(sentAt time.Time) { w.lastSentAt = sentAt }

// HasEverything reports whether the witness provably has each transaction that the peer confirmed until instant.
func (w *Witness) HasEverything(instant time.Time) bool {
	// The monotonic clock stops while a machine is suspended, and the wall clock can be set back.
	return max(instant.Sub(w.lastSentAt), instant.Round(0).Sub(w.lastSentAt)) < Duration-driftMargin
}
