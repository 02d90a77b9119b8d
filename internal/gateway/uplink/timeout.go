package uplink

import (
	"errors"
	"net"
	"sync"
	"time"
)

// Every timeout limits the aggregator's silence, and not the length of an exchange: each received byte restarts it.
const (
	// replyTimeout covers a round trip on a slow link and the delay of a busy replica's first pending message.
	replyTimeout = 1500 * time.Millisecond
	// connectTimeout covers each step of the TCP and TLS handshakes.
	connectTimeout = 3 * time.Second
	// minBytesPerSecond is the slowest link for which the first timeout allows: 128 kbit/s.
	minBytesPerSecond = 16 << 10
	// The timeouts double after each round of timeouts on all replicas, up to maxTimeoutDoublings times.
	timeoutsPerDoubling = 3
	maxTimeoutDoublings = 3

	// bytesPerRoundTrip is about the size of a hello and its hello response with all headers. A link that carried them
	// within a round trip carries at least as much in each further one.
	bytesPerRoundTrip = 512
	handshakeBytes    = 6 << 10
	// handshakeDelayFactor times the promised reply delay covers a storm's queue of handshakes.
	handshakeDelayFactor = 4
)

var errTimeout = errors.New("no reply before the timeout")

// timeoutPolicy chooses timeouts from what the client has seen of its link.
type timeoutPolicy struct {
	// timeoutCount counts the timeouts since the last ack.
	timeoutCount int
	// roundTrip is the shortest time from a hello to its hello response on the latest connection.
	roundTrip time.Duration
	// replyDelay is how soon that aggregator promised to react to a request, or 0.
	replyDelay time.Duration
	// hasProgressed means that a transfer has advanced since the last ack.
	hasProgressed bool
}

// recordProgress forgets the timeouts of the outage that a backlog follows. It does so once for each ack, so that they
// can still grow on a slow link.
func (p *timeoutPolicy) recordProgress() {
	if !p.hasProgressed {
		p.timeoutCount, p.hasProgressed = 0, true
	}
}

// getTimeout returns base, scaled for a slow link that has byteCount bytes to carry. If the aggregator has promised its
// next message within promisedDelay, the timeout is just above that, so a paused replica costs a fraction of a second.
// That applies to one attempt for each ack: a wrong suspicion costs one handshake, and cannot repeat.
func (p *timeoutPolicy) getTimeout(base, promisedDelay time.Duration, byteCount int) time.Duration {
	transferTime := time.Duration(byteCount) * time.Second / minBytesPerSecond
	linkTimeout := base + transferTime
	if promisedDelay > 0 && p.timeoutCount == 0 {
		// A busy aggregator inflates roundTrip, so the rate that it implies is believed only above minBytesPerSecond.
		transferTime = min(transferTime, p.roundTrip*time.Duration(byteCount/bytesPerRoundTrip))
		linkTimeout = min(linkTimeout, 2*p.roundTrip+transferTime)
	}
	// A loaded aggregator may be late by another replyDelay.
	return promisedDelay + (p.replyDelay+linkTimeout)<<min(p.timeoutCount/timeoutsPerDoubling, maxTimeoutDoublings)
}

// getConnectTimeout is short for one attempt more than getTimeout: after a wrong suspicion of a busy replica, the next
// one may be the paused one.
func (p *timeoutPolicy) getConnectTimeout() time.Duration {
	policy := *p
	if policy.timeoutCount == 1 {
		policy.timeoutCount = 0
	}
	return policy.getTimeout(connectTimeout, handshakeDelayFactor*p.replyDelay, handshakeBytes)
}

// watchdog ends a connection that has been silent for its timeout.
type watchdog struct {
	mutex   sync.Mutex
	timer   *time.Timer
	timeout time.Duration // 0 while no message is due.
}

func (w *watchdog) setTimeout(timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timeout = timeout
	if timeout == 0 {
		w.timer.Stop()
	} else {
		w.timer.Reset(timeout)
	}
}

func (w *watchdog) restartTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timeout > 0 {
		w.timer.Reset(w.timeout)
	}
}

// watchedSocket restarts the timeout whenever bytes arrive.
type watchedSocket struct {
	net.Conn
	watchdog *watchdog
}

func (s watchedSocket) Read(buffer []byte) (int, error) {
	defer s.watchdog.restartTimeout()
	return s.Conn.Read(buffer)
}
