package relay

// These methods implement watch.Sink.

import (
	"context"
	"path"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
)

type sourceStatus struct {
	through time.Time
	// problem can quote a file, so it is not served.
	problem error
}

// GetTime returns the store's time.
func (r *Relay) GetTime() time.Time { return r.outbox.GetTime() }

// SaveLines returns once lines and the staged annotations are on this disk. No till waits for it, so it does not wait
// for the peer.
func (r *Relay) SaveLines(lines [][]byte) error {
	if err := r.outbox.Stage(lines, time.Time{}, nil); err != nil {
		return err
	}
	return r.outbox.Commit()
}

// SetSourceStatus limits the lane's claims to through, retracts those of pending, and shows in the status whether
// there is a problem.
func (r *Relay) SetSourceStatus(through time.Time, pending []lane.Span, problem error) {
	r.sender.SetPending(pending)
	r.sender.SetClaimLimit(through)
	previous := r.source.Swap(&sourceStatus{through, problem})
	if previous != nil && through.Sub(previous.through) >= time.Minute {
		r.sender.Wake()
	}
}

// SetReadThrough limits the time in GetRemoteStatus.
func (r *Relay) SetReadThrough(through time.Time) {
	if previous := r.sender.SetReadLimit(through); !through.Truncate(time.Minute).Equal(previous.Truncate(time.Minute)) {
		r.sender.Wake()
	}
}

// GetAnnotations returns the outbox's annotations.
func (r *Relay) GetAnnotations() map[string][]byte { return r.outbox.GetAnnotations() }

// StageAnnotation sets an annotation of the outbox.
func (r *Relay) StageAnnotation(name string, value []byte) { r.outbox.StageAnnotation(name, value) }

// SetSourceFlush makes each close of a day wait for flushDay. It precedes Run.
func (r *Relay) SetSourceFlush(flushDay func(context.Context, cell.Day) error) { r.flushDay = flushDay }

// flushSource takes the day from the path of a close. The gateway refuses a malformed one.
func (r *Relay) flushSource(ctx context.Context, closePath string) error {
	if day, err := cell.ParseDay(path.Base(path.Dir(closePath))); err == nil && r.flushDay != nil {
		return r.flushDay(ctx, day)
	}
	return nil
}
