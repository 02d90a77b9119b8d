package relay

// A relay cannot tell from its own disk whether that disk is current, nor whether tills had a relay while it was down.
// So after each start it claims no coverage until its peer has told it both.

import (
	"context"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/outbox"
)

const (
	uptimeAnnotation = "running_at"
	uptimeInterval   = time.Minute
)

// peerState is what a reconciled relay reports of itself.
type peerState struct {
	Cursor   outbox.Cursor   `json:"cursor"`
	Coverage outbox.Coverage `json:"coverage"`
	// Time is rounded down to a minute, so that an idle peer's state is seldom saved.
	Time time.Time `json:"time"`
}

// observation is what a relay saves of its peer.
type observation struct {
	peerState
	// The relay has every transaction that the peer confirmed until WitnessedAt, by the peer's clock.
	WitnessedAt time.Time `json:"witnessed_at"`
	// WitnessedStart, unless zero, is in a later incarnation of the peer, at whose start the relay had all of them.
	WitnessedStart outbox.Cursor `json:"witnessed_start,omitzero"`
}

// downtime contains every time at which a relay has been down since it was last reconciled.
type downtime struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// recovery is the evidence for a relay that has just started.
type recovery struct {
	observation
	// Downtime is the sender's. It is nil if the sender was running before the receiver stopped.
	Downtime *downtime `json:"downtime,omitempty"`
}

// correctCoverage returns the coverage of a relay that has all of the sender's entries. A directory that lacks what the
// sender last saw of it is empty, old or damaged.
func (e recovery) correctCoverage(
	coverage outbox.Coverage, hasCursor func(outbox.Cursor) bool, own downtime,
) outbox.Coverage {
	if e.Cursor.Incarnation != 0 && !hasCursor(e.Cursor) {
		coverage = e.Coverage
		if !hasCursor(e.WitnessedStart) {
			coverage.Losses = outbox.AppendSpan(coverage.Losses, e.WitnessedAt, own.End)
		}
	}
	if e.Downtime == nil {
		return coverage
	}
	start := time.UnixMilli(max(own.Start.UnixMilli(), e.Downtime.Start.UnixMilli()))
	end := time.UnixMilli(min(own.End.UnixMilli(), e.Downtime.End.UnixMilli()))
	// Two new relays have no start, and cover no earlier time anyway.
	if !start.IsZero() && !start.After(end) {
		coverage.Downtimes = outbox.AppendSpan(coverage.Downtimes, start, end)
	}
	return coverage
}

// buildRecovery needs the mutex.
func (r *replicator) buildRecovery() recovery {
	evidence := recovery{observation: r.lastSeen}
	// The peer's entries are durable before the observation that follows them.
	evidence.Cursor.Sequence = max(evidence.Cursor.Sequence, r.outbox.GetVector()[evidence.Cursor.Incarnation])
	if !r.hasSeenPeer {
		evidence.Downtime = &r.downtime
	}
	return evidence
}

// reconcile needs the mutex.
func (r *replicator) reconcile(evidence recovery) error {
	if r.config.HasFileSource {
		evidence.WitnessedStart = outbox.Cursor{}
	}
	coverage := evidence.correctCoverage(r.outbox.GetStatus().Coverage, r.outbox.HasCursor, r.downtime)
	if !slices.Equal(coverage.Losses, evidence.Coverage.Losses) && evidence.Cursor.Incarnation != 0 {
		r.config.Logger.Warn("this disk is empty, old or damaged, and transactions with one copy may be lost; "+
			"their days need control totals", "from", evidence.WitnessedAt, "to", r.downtime.End)
	}
	r.config.Logger.Info("the outbox has all of the peer's transactions", "since", coverage.Since)
	r.outbox.StageCoverage(coverage)
	stageUptime(r.outbox, r.config.Outbox.GetTime())
	if err := r.outbox.Commit(); err != nil {
		return err
	}
	r.isReconciled = true
	r.onChange()
	return nil
}

func stageUptime(queue *outbox.Outbox, now time.Time) {
	queue.StageAnnotation(uptimeAnnotation, now.AppendFormat(nil, time.RFC3339Nano))
}

// readDowntime returns the downtime that ends now. Its Start is zero for a new outbox.
func readDowntime(queue *outbox.Outbox, now time.Time) downtime {
	start, _ := time.Parse(time.RFC3339Nano, string(queue.GetAnnotations()[uptimeAnnotation]))
	return downtime{start, now}
}

// recordDowntime reconciles a relay that has no peer.
func recordDowntime(queue *outbox.Outbox, own downtime) error {
	if coverage := queue.GetStatus().Coverage; !own.Start.IsZero() {
		coverage.Downtimes = outbox.AppendSpan(coverage.Downtimes, own.Start, own.End)
		queue.StageCoverage(coverage)
	}
	stageUptime(queue, own.End)
	return queue.Commit()
}

// recordUptime stages the time in each uptimeInterval, and when ctx ends.
func (r *Relay) recordUptime(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-time.After(uptimeInterval):
		case <-ctx.Done():
		}
		isReconciled := true
		if r.replicator != nil {
			isReconciled, _ = r.replicator.getReplication()
		}
		if isReconciled {
			stageUptime(r.outbox, r.config.Outbox.GetTime())
		}
	}
}
