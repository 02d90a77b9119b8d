package latency

import "time"

// See journal/decisions/slow-nodes.md.
const (
	// A replica is slow while its delay is over slowFactor times that of the others, plus slowMargin. The factor spares
	// the farthest of three sites and a cluster that is busy throughout. The margin is above the scheduler's time slice.
	slowFactor = 3
	slowMargin = 25 * time.Millisecond
	// averagingTime is the time constant of the delay's moving average. One stall of 70 ms stays under slowMargin.
	averagingTime = 200 * time.Millisecond
	// maxSample keeps a long pause from marking a replica long after its end.
	maxSample = time.Second
	// confirmationTime is how long a replica is slow before its gateways leave, which costs each a handshake.
	confirmationTime = 200 * time.Millisecond
	// A replica looks healthy once its load has left. So it stays marked for a hold time, which doubles each time that it
	// is slow again within recurrenceTime.
	minHoldTime, maxHoldTime = 250 * time.Millisecond, 8 * time.Second
	recurrenceTime           = 2 * time.Second
)

// Detector decides whether this replica is much slower than a quorum of the others. The zero value is healthy.
type Detector struct {
	delay, sampledAt time.Duration
	// isOverLimit has held since overLimitSince.
	isOverLimit         bool
	overLimitSince      time.Duration
	slowUntil, holdTime time.Duration
}

// AddSample records how long a quorum round has taken since the last call.
func (d *Detector) AddSample(delay, now time.Duration) {
	weight := min(now-d.sampledAt, averagingTime)
	d.delay += (min(delay, maxSample) - d.delay) * weight / averagingTime
	d.sampledAt = now
}

// GetDelay returns the moving average of the samples.
func (d *Detector) GetDelay() time.Duration { return d.delay }

// CompareDelay takes the delay that the other replicas report. Unless hasAlternative, they are no quorum without this
// one, so that nothing is gained by leaving it.
func (d *Detector) CompareDelay(otherDelay time.Duration, hasAlternative bool, now time.Duration) {
	wasOverLimit := d.isOverLimit
	d.isOverLimit = hasAlternative && d.delay > slowFactor*otherDelay+slowMargin
	if !d.isOverLimit {
		return
	}
	if !wasOverLimit {
		d.overLimitSince = now
	}
	if d.holdTime == 0 || now >= d.slowUntil+recurrenceTime {
		d.holdTime = minHoldTime
	} else if now >= d.slowUntil {
		d.holdTime = min(2*d.holdTime, maxHoldTime)
	}
	d.slowUntil = now + d.holdTime
}

// IsSlow reports whether queries should go to other replicas.
func (d *Detector) IsSlow(now time.Duration) bool { return now < d.slowUntil }

// IsConfirmedSlow reports whether gateways should too.
func (d *Detector) IsConfirmedSlow(now time.Duration) bool {
	return d.isOverLimit && now >= d.overLimitSince+confirmationTime
}
