package relay

// A relay cannot tell from its own disk whether that disk is current, nor whether tills had a relay while it was down.
// So after each start it claims no coverage until its peer has told it both.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/outbox"
)

const (
	uptimeAnnotation = "running_at"
	uptimeInterval   = time.Minute
	// isolationAnnotation is "true" while the relay runs and would confirm a transaction with one copy.
	isolationAnnotation = "is_isolated"
	isolationInterval   = 250 * time.Millisecond
)

// peerState is what a reconciled relay reports of itself.
type peerState struct {
	Cursor   outbox.Cursor   `json:"cursor"`
	Coverage outbox.Coverage `json:"coverage"`
	// Before Time, which can be zero, it has no watched input that is not in its outbox. Time is rounded down to a minute,
	// so that an idle peer's state is seldom saved.
	Time time.Time `json:"time"`
	// RunningAt is the uptime that its disk has, which shows a rollback of an idle relay.
	RunningAt time.Time `json:"running_at"`
}

// observation is what a relay saves of its peer.
type observation struct {
	peerState
	// The relay has every transaction that the peer confirmed until WitnessedAt.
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
	// Vector also has the entries that the sender has deleted.
	Vector outbox.Vector `json:"vector"`
	// Downtime is the sender's. It is nil if the sender was running before the receiver stopped.
	Downtime *downtime `json:"downtime,omitempty"`
}

// correctCoverage returns the coverage of a relay that has all of the peer's entries. It needs the mutex.
func (r *replicator) correctCoverage(e recovery) outbox.Coverage {
	coverage, lossStart := r.outbox.GetStatus().Coverage, e.WitnessedAt
	// A directory that lacks what the peer last saw of it is empty, old or damaged.
	isRolledBack := e.Cursor.Incarnation != 0 && (!r.outbox.HasCursor(e.Cursor) || r.downtime.Start.Before(e.RunningAt))
	if isRolledBack {
		coverage = e.Coverage
		// The observation can precede that check. This process's wall clock must not move a start that it has not set.
		coverage.Unchecked.HasSince = coverage.Unchecked.HasSince && !r.watermark.hasCheckedSince()
		coverage = coverage.InheritUnchecked()
	}
	coverage = r.watermark.restoreCoverage(coverage) // The peer may not have seen the last reconciliation.
	isCopied := r.outbox.IsCopied()
	switch {
	case r.watermark.hasLostEntry(r.outbox.GetVector(), e.Vector), (isRolledBack || isCopied) && r.config.HasFileSource:
	case r.watermark.IsComplete, r.config.TrustsPeerSilence && r.outbox.HasCursor(e.WitnessedStart):
		return coverage
	case isRolledBack:
	case r.wasIsolated.Load(), isCopied: // A power loss leaves the same disk as the return to a snapshot of that instant.
		lossStart = r.downtime.Start
	default:
		r.trustsDisk = true
		return coverage
	}
	return addLoss(r.config.Logger, coverage, lossStart, r.downtime.End)
}

// observeUnknownIncarnation implements outbox.SenderConfig.OnUnknownIncarnation. A batch that follows this disk's last
// uptime shows that the disk is old, even if the peer has not seen that process. An earlier one is a former outbox's.
func (r *replicator) observeUnknownIncarnation(lastBatchTime time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.downtime.Start.IsZero() || !lastBatchTime.After(r.downtime.Start):
		return nil
	case !r.isReconciled:
		r.wasIsolated.Store(true)
		stageIsolation(r.outbox, true)
	case r.trustsDisk:
		r.trustsDisk = false
		r.outbox.UpdateCoverage(func(coverage outbox.Coverage) outbox.Coverage {
			return addLoss(r.config.Logger, coverage, r.downtime.Start, r.downtime.End)
		})
	}
	return errors.Join(r.outbox.CommitIfPossible(), r.watermark.recordCoverage(r.outbox))
}

func addLoss(logger *slog.Logger, coverage outbox.Coverage, start, end time.Time) outbox.Coverage {
	logger.Warn("this disk may be empty, old or damaged, and transactions with one copy may be lost; "+
		"their days need control totals", "from", start, "to", end)
	return coverage.AddLoss(start, end)
}

// addDowntime returns coverage without the time in which both relays were down.
func (e recovery) addDowntime(coverage outbox.Coverage, own downtime) outbox.Coverage {
	if e.Downtime == nil {
		return coverage
	}
	start := time.UnixMilli(max(own.Start.UnixMilli(), e.Downtime.Start.UnixMilli()))
	end := time.UnixMilli(min(own.End.UnixMilli(), e.Downtime.End.UnixMilli()))
	if isInverted := own.End.Before(own.Start); isInverted != e.Downtime.End.Before(e.Downtime.Start) {
		end = own.End // An end before its start is from a wrong clock, so only the other one counts.
		if isInverted {
			end = e.Downtime.End
		}
	}
	// Two new relays have no start, and cover no earlier time anyway.
	if start.IsZero() {
		return coverage
	}
	if !start.After(end) {
		coverage.Downtimes = outbox.AppendSpan(coverage.Downtimes, start, end)
	}
	// A suspected start after the Open proves a wrong clock only if this relay saved it. The peer may have stopped later.
	if e.Downtime.Start.After(own.End) {
		start = cmp.Or(own.Start, own.End)
	}
	return coverage.SuspectDowntime(start)
}

// buildRecovery needs the mutex.
func (r *replicator) buildRecovery() recovery {
	evidence := recovery{observation: r.lastSeen, Vector: r.outbox.GetVector()}
	// The peer's entries are durable before the observation that follows them.
	evidence.Cursor.Sequence = max(evidence.Cursor.Sequence, evidence.Vector[evidence.Cursor.Incarnation])
	if !r.hasSeenPeer {
		evidence.Downtime = &r.downtime
	}
	return evidence
}

// reconcile needs the mutex.
func (r *replicator) reconcile(evidence recovery) error {
	coverage := evidence.addDowntime(r.correctCoverage(evidence), r.downtime)
	now := r.outbox.GetTime()
	r.config.Logger.Info("the outbox has all of the peer's transactions", "since", coverage.Since)
	if err := saveReconciliation(r.outbox, r.watermark, coverage, now); err != nil {
		return err
	}
	r.savedUptime.Store(&now)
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

// reconcileAlone reconciles a relay that has no peer.
func (r *Relay) reconcileAlone(own downtime) error {
	coverage, vector := r.watermark.restoreCoverage(r.outbox.GetStatus().Coverage), r.outbox.GetVector()
	if !own.Start.IsZero() { // An empty or damaged outbox covers no earlier time anyway.
		isOld := r.outbox.IsCopied() && (!r.watermark.IsComplete || r.config.HasFileSource)
		if isOld || r.watermark.hasLostEntry(vector, nil) {
			coverage = addLoss(r.config.Logger, coverage, own.Start, own.End)
		}
		coverage = coverage.AddDowntimes(outbox.AppendSpan(r.outages.listUnresolved(), own.Start, own.End))
		coverage = coverage.SuspectDowntime(own.Start)
		r.outages.setUnresolved(nil)
	}
	return saveReconciliation(r.outbox, r.watermark, coverage, own.End)
}

// saveReconciliation makes coverage and the uptime now durable, and then completes the watermark.
func saveReconciliation(queue *outbox.Outbox, mark *watermark, coverage outbox.Coverage, now time.Time) error {
	vector := queue.GetVector()
	queue.StageRecovery(coverage)
	stageUptime(queue, now)
	if err := queue.CommitIfPossible(); err != nil {
		return err
	}
	return mark.recordReconciliation(vector, coverage)
}

// recordUptime saves the time in each uptimeInterval, and whether the relay is isolated whenever that changes. It
// stages both when ctx ends.
func (r *Relay) recordUptime(ctx context.Context) error {
	// A step back of the clock is saved at once, since the next downtime starts at the saved time.
	// A gateway can correct the clock before this goroutine starts.
	last := readDowntime(r.outbox, r.outbox.GetTime())
	savedTime := slices.MaxFunc([]time.Time{last.Start, last.End}, time.Time.Compare)
	for savedAt, wasIsolated := time.Now(), r.replicator != nil && r.replicator.wasIsolated.Load(); ctx.Err() == nil; {
		select {
		case <-time.After(isolationInterval):
		case <-ctx.Done():
		}
		isReconciled, copyCount := true, 0
		if r.replicator != nil {
			isReconciled, copyCount = r.replicator.getReplication()
		}
		r.outages.listUnresolved() // This detects a pause.
		if isReconciled {
			if err := r.watermark.recordCoverage(r.outbox); err != nil {
				return err
			}
		}
		// The isolation of an earlier process stays recorded until a reconciliation has accounted for it.
		isIsolated := copyCount == 1 && ctx.Err() == nil || !isReconciled && r.replicator.wasIsolated.Load()
		now := r.outbox.GetTime()
		if isIsolated == wasIsolated && time.Since(savedAt) < uptimeInterval && !now.Before(savedTime) && ctx.Err() == nil {
			continue
		}
		if isReconciled {
			stageUptime(r.outbox, now)
		}
		stageIsolation(r.outbox, isIsolated)
		if ctx.Err() != nil {
			break
		}
		err := r.outbox.Commit()
		if err != nil && !errors.Is(err, outbox.ErrFull) {
			return err
		}
		if err == nil && isReconciled && r.replicator != nil {
			r.replicator.savedUptime.Store(&now)
		}
		savedAt, savedTime, wasIsolated = time.Now(), now, isIsolated
	}
	return nil
}

func stageIsolation(queue *outbox.Outbox, isIsolated bool) {
	queue.StageAnnotation(isolationAnnotation, strconv.AppendBool(nil, isIsolated))
}
