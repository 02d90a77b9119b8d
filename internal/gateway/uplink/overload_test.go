package uplink

import (
	"testing"
	"time"
)

// The aggregators compute handshakesPerSecond, and shed the other attempts of each second.
func TestOverloadBackoffDrainsAMassReconnect(t *testing.T) {
	const gatewayCount, handshakesPerSecond, maxSeconds = 60_000, 3000, 120
	attempts := map[int][]overloadBackoff{0: make([]overloadBackoff, gatewayCount)}
	connectedCount, shedCount := 0, 0
	for second := range maxSeconds {
		admittedCount := min(len(attempts[second]), handshakesPerSecond)
		connectedCount += admittedCount
		for _, backoff := range attempts[second][admittedCount:] {
			next := second + 1 + int(backoff.drawDelay()/time.Second)
			attempts[next], shedCount = append(attempts[next], backoff), shedCount+1
		}
	}
	if connectedCount != gatewayCount || shedCount > 4*gatewayCount {
		t.Errorf("%d of %d gateways connected within %d s, after %d shed handshakes",
			connectedCount, gatewayCount, maxSeconds, shedCount)
	}
}
