package uplink

import (
	"math/rand/v2"
	"time"
)

// The limit of the wait after a shed handshake starts at minOverloadBackoff and doubles. At maxOverloadBackoff, 100,000
// gateways offer 3,300 handshakes a second, about what one core computes. See journal/decisions/mass-reconnect.md.
const minOverloadBackoff, maxOverloadBackoff = 2 * time.Second, time.Minute

// overloadBackoff spreads the handshakes of a mass reconnect over as much time as they need. The zero value has seen
// no overload.
type overloadBackoff struct{ limit time.Duration }

// drawDelay returns the wait after a shed handshake. It is uniform from 0, so that the aggregators never idle between
// two waves of gateways.
func (b *overloadBackoff) drawDelay() time.Duration {
	b.limit = min(max(2*b.limit, minOverloadBackoff), maxOverloadBackoff)
	return rand.N(b.limit)
}
