package outbox

import (
	"sync"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

const (
	// maxClockError is the largest difference between two clocks that needs no correction.
	maxClockError = 2 * time.Second
	// maxSharedAge bounds the age of the reply from which a peer may take its time.
	maxSharedAge = time.Minute
)

// clock is a lane's time: the gateway's at the last reply, plus the time that has elapsed since. Until a gateway has
// replied to this process, it is the machine's unchecked wall clock. See journal/decisions/lane-clock.md.
type clock struct {
	getWall func() time.Time
	// Each time that ends in At is by the monotonic clock, and each that ends in Wall by getWall.
	openedAt, openedWall time.Time

	mutex sync.Mutex
	// kind is empty while the clock is unchecked.
	kind                                  lane.ClockKind
	gatewayTime, observedAt, observedWall time.Time
	// openError is what openedWall lacked to the gateway's clock.
	openError time.Duration
	// isVerified is set once a second clock has agreed with that of a gateway that has replied.
	isVerified bool
	// isDisputed is set while the clock is unchecked, and the last reply's unverified clock has disagreed with it.
	isDisputed bool
	// replyLead is how far the last reply was ahead, if it has not set the clock and the clock is not verified.
	replyLead time.Duration
}

// clockReading bounds the gateway's time. Its times differ after a forward step of the wall clock, which is either an
// error or a suspension, in which the monotonic clock stands still.
type clockReading struct {
	earliest, latest time.Time
	isChecked        bool
}

func newClock(getWall func() time.Time) *clock {
	return &clock{getWall: getWall, openedAt: time.Now(), openedWall: getWall().Round(0)}
}

func (c *clock) readTime() clockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeReading()
}

// computeReading needs the mutex.
func (c *clock) computeReading() clockReading {
	wall := c.getWall().Round(0)
	switch c.kind {
	case lane.SystemClock:
		earliest := c.gatewayTime.Add(time.Since(c.observedAt))
		return clockReading{earliest, getLater(earliest, c.gatewayTime.Add(wall.Sub(c.observedWall))), true}
	case lane.ManualClock: // A simulation advances its lanes before the gateway.
		wall = getLater(wall, c.gatewayTime)
	}
	return clockReading{wall, wall, c.kind != ""}
}

// observeReply takes the time of a reply to a request that was sent at sentAt, and reports whether it has.
func (c *clock) observeReply(reply lane.Reply, sentAt time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, wall, gatewayTime := time.Now(), c.getWall().Round(0), reply.Time
	openError, own := max(gatewayTime.Sub(wall), 0), c.computeReading()
	c.isVerified, c.isDisputed, c.replyLead = c.isVerified || reply.Clock == lane.SystemClock, false, 0
	// If an unverified clock disagrees, either may be the wrong one.
	if reply.Clock == lane.UnverifiedClock &&
		max(own.earliest.Sub(gatewayTime), gatewayTime.Sub(own.latest)) <= lane.ClockTolerance {
		reply.Clock = lane.SystemClock
	}
	switch reply.Clock {
	case lane.SystemClock:
		// A reply that was delayed, as by a pause of this process, does not set the clock back.
		current := c.gatewayTime.Add(now.Sub(c.observedAt))
		if c.kind == lane.SystemClock && current.Sub(gatewayTime) <= now.Sub(sentAt)+maxClockError {
			gatewayTime = getLater(gatewayTime, current)
		}
		openError = gatewayTime.Add(-now.Sub(c.openedAt)).Sub(c.openedWall)
	case lane.ManualClock:
	default:
		c.isDisputed = reply.Clock == lane.UnverifiedClock && !own.isChecked
		if !c.isVerified { // The lane may share a wrong clock with the gateway that has set it.
			c.replyLead = max(gatewayTime.Sub(own.latest), 0)
		}
		return false
	}
	if c.kind == "" {
		c.openError = openError
	}
	c.kind, c.gatewayTime, c.observedAt, c.observedWall = reply.Clock, gatewayTime, now, wall
	return true
}

// readConfirmationTime is readTime, with each time that a gateway may find to be the true one.
func (c *clock) readConfirmationTime() clockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reading := c.computeReading()
	reading.latest = reading.latest.Add(c.replyLead)
	return reading
}

func (c *clock) hasDispute() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isDisputed
}

// getUptime returns the longest time that may have passed since Open.
func (c *clock) getUptime() time.Duration {
	return max(time.Since(c.openedAt), c.getWall().Round(0).Sub(c.openedWall))
}

// getOpenError returns what the wall clock lacked at Open, if that is known.
func (c *clock) getOpenError() (openError time.Duration, isChecked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.openError, c.kind != ""
}

// GetTime returns the lane's time. Once a gateway has replied, it is not later than that gateway's system clock.
func (o *Outbox) GetTime() time.Time { return o.clock.readTime().earliest }

// GetLatestTime is GetTime, plus the time for which the machine may have been suspended since the last reply.
func (o *Outbox) GetLatestTime() time.Time { return o.clock.readTime().latest }

// GetSharedTime returns the lane's time if a gateway with a verified clock has recently confirmed it, or zero.
func (o *Outbox) GetSharedTime() time.Time {
	reading := o.clock.readTime()
	o.clock.mutex.Lock()
	defer o.clock.mutex.Unlock()
	if !o.clock.isVerified || reading.latest.Sub(o.clock.gatewayTime) > maxSharedAge {
		return time.Time{}
	}
	return reading.earliest
}

// ObserveSharedTime sets an unchecked clock from the peer's GetSharedTime, in its reply to a request that was sent at
// sentAt. It reports whether that has staged a change.
func (o *Outbox) ObserveSharedTime(shared, sentAt time.Time) bool {
	if shared.IsZero() || o.clock.readTime().isChecked || time.Since(sentAt) > maxClockError {
		return false
	}
	o.clock.observeReply(lane.Reply{Time: shared, Clock: lane.SystemClock}, sentAt)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.resolveConfirmations()
	return o.isStateChanged
}

// GetClockState reports whether a gateway has confirmed the lane's time, and whether that has corrected it.
func (o *Outbox) GetClockState() (isChecked, wasWrong bool) {
	openError, isChecked := o.clock.getOpenError()
	return isChecked, openError.Abs() > maxClockError
}
