package relay

// An outage is a time in which a running relay could not confirm: it was paused or suspended, or it refused a batch.
// It is a downtime if the peer had one too. Each relay compares its own with the peer's, and omits it until then.

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
)

const (
	outagesAnnotation = "outages"
	// minPause is the shortest time without progress that is an outage.
	minPause = 30 * time.Second
	// refusalMargin precedes a refusal, so that it overlaps the peer's refusal of the same batch.
	refusalMargin = 10 * time.Second
)

// outageTracker is safe for concurrent use.
type outageTracker struct {
	outbox  *outbox.Outbox
	hasPeer bool

	mutex sync.Mutex
	// checkedAt is by the system clock, and checkedTime by the lane's.
	checkedAt, checkedTime time.Time
	checkedBootTime        time.Duration
	// recent has the outages that the peer may not have compared, and the downtime before this process.
	recent []lane.Span
	// unresolved has those that this relay has not compared. The last was added at addedAt, by the system clock.
	unresolved []lane.Span
	addedAt    time.Time
	// hasUnchecked is set if a clock that no gateway had confirmed has timed one of them.
	hasUnchecked bool
}

func newOutageTracker(queue *outbox.Outbox, hasPeer bool, lastDowntime downtime) (*outageTracker, error) {
	t := &outageTracker{outbox: queue, hasPeer: hasPeer, checkedAt: time.Now(), checkedTime: queue.GetTime()}
	t.checkedBootTime = readBootTime()
	if saved := queue.GetAnnotations()[outagesAnnotation]; saved != nil {
		if err := json.Unmarshal(saved, &t.unresolved); err != nil {
			return nil, err
		}
	}
	t.recent = outbox.AppendSpan(t.unresolved, lastDowntime.Start, lastDowntime.End)
	return t, nil
}

// isPause takes the progress of three clocks. The monotonic one stands still in a suspended machine. So can the boot
// time in a virtual one, whose suspension then looks like a correction of the wall clock.
func isPause(monotonic, boot, wall time.Duration) bool {
	return max(monotonic, boot, wall) >= minPause
}

// detectPause needs the mutex.
func (t *outageTracker) detectPause() {
	now, bootTime := time.Now(), readBootTime()
	if isPause(now.Sub(t.checkedAt), bootTime-t.checkedBootTime, now.Round(0).Sub(t.checkedAt)) {
		t.addOutage(t.checkedTime)
	}
	t.checkedAt, t.checkedTime, t.checkedBootTime = now, t.outbox.GetTime(), bootTime
}

// addOutage needs the mutex.
func (t *outageTracker) addOutage(start time.Time) {
	isChecked, _ := t.outbox.GetClockState()
	end := t.outbox.GetLatestTime()
	t.hasUnchecked = t.hasUnchecked || !isChecked
	if !t.hasPeer {
		t.addDowntimes(outbox.AppendSpan(nil, start, end))
		t.hasUnchecked = false
		return
	}
	t.recent, t.addedAt = outbox.AppendSpan(t.recent, start, end), time.Now()
	t.setUnresolved(outbox.AppendSpan(t.unresolved, start, end))
}

func (t *outageTracker) setUnresolved(spans []lane.Span) {
	var encoded []byte
	if len(spans) > 0 {
		encoded, _ = json.Marshal(spans) // It has only integers.
	}
	t.unresolved = spans
	t.outbox.StageAnnotation(outagesAnnotation, encoded)
}

func (t *outageTracker) addDowntimes(spans []lane.Span) {
	t.outbox.UpdateCoverage(func(coverage outbox.Coverage) outbox.Coverage {
		coverage.Unchecked.HasOutage = coverage.Unchecked.HasOutage || t.hasUnchecked
		return coverage.AddDowntimes(spans)
	})
}

// recordRefusal precedes the reply that refuses a till's batch.
func (t *outageTracker) recordRefusal() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addOutage(t.outbox.GetTime().Add(-refusalMargin))
}

// listUnresolved implements outbox.SenderConfig.ListOutages.
func (t *outageTracker) listUnresolved() []lane.Span {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.detectPause()
	return t.unresolved
}

// listRecent returns the outages for the peer.
func (t *outageTracker) listRecent() []lane.Span {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.detectPause()
	t.recent = outbox.ClampSpans(t.recent, t.outbox.GetLatestTime())
	return t.recent
}

// resolveOutages takes the peer's outages, from its reply to a request that was sent at sentAt. It reports a change.
func (t *outageTracker) resolveOutages(peerOutages []lane.Span, sentAt time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.detectPause()
	if len(t.unresolved) == 0 || !sentAt.After(t.addedAt) {
		return false
	}
	var shared []lane.Span
	for _, own := range t.unresolved {
		for _, peer := range peerOutages {
			shared = append(shared, lane.Span{Since: max(own.Since, peer.Since), Through: min(own.Through, peer.Through)})
		}
	}
	shared = slices.DeleteFunc(shared, func(span lane.Span) bool { return span.Through <= span.Since })
	if _, wasWrong := t.outbox.GetClockState(); wasWrong && t.hasUnchecked {
		shared = t.unresolved // Their times are no longer comparable.
	}
	if len(shared) > 0 {
		t.addDowntimes(shared)
	}
	t.hasUnchecked = false
	t.setUnresolved(nil)
	return true
}
