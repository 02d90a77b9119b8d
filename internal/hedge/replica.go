package hedge

import (
	"sync/atomic"
	"time"
)

// Replica is what routing knows of one node from earlier calls. It is safe for concurrent use.
type Replica struct {
	pendingCount           atomic.Int32
	penaltyEnd, answerTime atomic.Pointer[time.Time]
}

// GetPendingCount returns the number of primaries in progress there, which is high on a busy or stalled node.
func (r *Replica) GetPendingCount() int { return int(r.pendingCount.Load()) }

// HasAnsweredWithin reports whether a primary there has had a final outcome within the last duration.
func (r *Replica) HasAnsweredWithin(duration time.Duration) bool {
	last := r.answerTime.Load()
	return last != nil && time.Since(*last) < duration
}

// StartPenalty makes routing prefer other nodes for duration.
func (r *Replica) StartPenalty(duration time.Duration) {
	r.penaltyEnd.Store(new(time.Now().Add(duration)))
}

// HasPenalty reports whether routing should prefer other nodes.
func (r *Replica) HasPenalty() bool {
	end := r.penaltyEnd.Load()
	return end != nil && time.Now().Before(*end)
}
