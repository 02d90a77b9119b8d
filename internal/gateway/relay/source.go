package relay

// These methods implement watch.Sink.

import "time"

type sourceStatus struct {
	through time.Time
	// problem can quote a file, so it is not served.
	problem error
}

// GetTime returns the store's time.
func (r *Relay) GetTime() time.Time { return r.outbox.GetTime() }

// SaveLines returns once lines are on this disk. No till waits for it, so it does not wait for the peer.
func (r *Relay) SaveLines(lines [][]byte) error {
	if len(lines) == 0 {
		return nil
	}
	if err := r.outbox.Stage(lines, time.Time{}, nil); err != nil {
		return err
	}
	return r.outbox.Commit()
}

// SetSourceStatus limits the lane's claims to through, and shows in the status whether there is a problem.
func (r *Relay) SetSourceStatus(through time.Time, problem error) {
	r.sender.SetClaimLimit(through)
	previous := r.source.Swap(&sourceStatus{through, problem})
	if previous != nil && through.Sub(previous.through) >= time.Minute {
		r.sender.Wake()
	}
}

// GetAnnotations returns the outbox's annotations.
func (r *Relay) GetAnnotations() map[string][]byte { return r.outbox.GetAnnotations() }

// StageAnnotation sets an annotation of the outbox.
func (r *Relay) StageAnnotation(name string, value []byte) { r.outbox.StageAnnotation(name, value) }
