package latency

import "time"

// syncLifetime is how long a sync counts. A node without writes has no later sample that could end its mark.
const syncLifetime = 2 * time.Second

// Syncs follows the durations of a disk's syncs. The zero value has seen none.
type Syncs struct {
	last, previous time.Duration
	expiresAt      time.Duration
}

// AddSync records a sync that ended at now.
func (s *Syncs) AddSync(duration, now time.Duration) {
	s.last, s.previous, s.expiresAt = duration, s.last, now+syncLifetime
}

// GetDelay returns the shorter of the last two syncs, since a healthy disk has single stalls too, or 0 after
// syncLifetime.
func (s *Syncs) GetDelay(now time.Duration) time.Duration {
	if now >= s.expiresAt {
		return 0
	}
	return min(s.last, s.previous)
}
