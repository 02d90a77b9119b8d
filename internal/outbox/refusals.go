package outbox

// A till may drop a sale that its outbox refuses, so the time from the first of consecutive refusals to the last is a
// downtime. Only the first is saved, since the outbox has no space for more. After a crash, they last until the Open.

import (
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// RecordRefusal precedes the error with which a till's outbox refuses lines. A relay compares its outages with its
// peer's instead.
func (o *Outbox) RecordRefusal() {
	o.mutex.Lock()
	reading, isFirst := o.clock.readTime(), o.state.RefusingSince.IsZero()
	o.lastRefusal = getLater(o.lastRefusal, reading.latest)
	if isFirst {
		o.state.RefusingSince, o.lastRefusal, o.isStateChanged = reading.earliest, reading.latest, true
		o.state.Coverage.Unchecked.HasOutage = o.state.Coverage.Unchecked.HasOutage || !reading.isChecked
	}
	o.mutex.Unlock()
	if isFirst {
		_ = o.Commit() // It stays staged on a full disk, and any other error is in o.failure.
	}
}

// listRefusals returns the downtime that endRefusals has yet to add.
func (o *Outbox) listRefusals() []lane.Span {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.state.RefusingSince.IsZero() {
		return nil
	}
	return AppendSpan(nil, o.state.RefusingSince, o.lastRefusal)
}

// endRefusals stages the downtime of the refusals so far. It needs the mutex.
func (o *Outbox) endRefusals() {
	if s := &o.state; !s.RefusingSince.IsZero() {
		s.Coverage.Downtimes = AppendSpan(s.Coverage.Downtimes, s.RefusingSince, o.lastRefusal)
		s.RefusingSince, o.isStateChanged = time.Time{}, true
	}
}

// recoverRefusals ends the refusals of an earlier process.
func (o *Outbox) recoverRefusals() {
	if since := o.state.RefusingSince; !since.IsZero() {
		o.state.Coverage, o.lastRefusal = o.state.Coverage.SuspectDowntime(since), o.clock.openedWall
		o.endRefusals()
	}
}
