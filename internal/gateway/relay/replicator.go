package relay

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/relay/lease"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// PeerPath is the endpoint to which a relay pushes its entries.
	PeerPath = "/v1/peer"
	// probeInterval leaves room for several late probes in one lease.Duration.
	probeInterval = 100 * time.Millisecond
	// Each push costs a round trip and an fsync, so a backlog leaves in few large ones.
	maxPushBytes = 4 << 20
	// A push times out after pushTimeout, plus timeoutPerByte for its body.
	pushTimeout    = 5 * time.Second
	timeoutPerByte = 2 * time.Microsecond
	// replicationTimeout is how long a till waits for the second copy before the relay stops granting leases.
	replicationTimeout = 200 * time.Millisecond
	peerAnnotation     = "peer"
)

// replicator keeps the outboxes of two relays equal as sets: each pushes what the other's vector lacks.
type replicator struct {
	config    Config
	outbox    *outbox.Outbox
	downtime  downtime
	watermark *watermark
	outages   *outageTracker
	early     *earlyCopies
	// getStagedThrough is outbox.Sender.GetStagedThrough.
	getStagedThrough func() time.Time
	// wasIsolated is the isolationAnnotation at the start, or is set by observeUnknownIncarnation.
	wasIsolated atomic.Bool
	savedUptime atomic.Pointer[time.Time]
	// openedAt is by the system clock, like all times of the lease.
	openedAt time.Time
	// peerRestarted holds a value after a push from an unknown incarnation.
	peerRestarted chan struct{}
	// onChange is called when the result of getReplication may have changed.
	onChange func()
	// deliverDay serves push.ClosingDay.
	deliverDay func(cell.Day) error
	// peerConfirmations is the last push.LateConfirmations that the peer has saved. Only run uses it.
	peerConfirmations map[uint64]outbox.LateConfirmation

	mutex   sync.Mutex
	grantor lease.Grantor
	witness lease.Witness
	// isReconciled is set once this incarnation has the peer's entries, and has corrected its outbox's coverage.
	isReconciled bool
	// trustsDisk is set if the reconciliation had no evidence about this disk's age, and has added no loss.
	trustsDisk bool
	lastSeen   observation
	// hasSeenPeer is set once this incarnation has updated lastSeen.
	hasSeenPeer bool
	// The peer's incarnation has the entries of peerVector, and durably all before replicatedSequence.
	peerIncarnation    uint64
	peerVector         outbox.Vector
	replicatedSequence uint64
	isPeerReconciled   bool
	hasPeerFileSource  bool
	// No confirmed entry from singleCopySequence on lacks its second copy.
	singleCopySequence uint64
	// progressed is closed and replaced when replicatedSequence rises.
	progressed chan struct{}
	// isCurrent is set if the last push showed both copies to be current.
	isCurrent bool
	lastError error
}

func newReplicator(relay *Relay, lastDowntime downtime, openedAt time.Time) (*replicator, error) {
	queue := relay.outbox
	early, err := loadEarlyCopies(queue)
	if err != nil {
		return nil, err
	}
	r := &replicator{
		config: relay.config, outbox: queue, downtime: lastDowntime, progressed: make(chan struct{}),
		openedAt: openedAt, peerRestarted: make(chan struct{}, 1), watermark: relay.watermark, outages: relay.outages,
		early:            early,
		onChange:         func() { relay.sender.Wake() },
		deliverDay:       relay.deliverDay,
		getStagedThrough: func() time.Time { return relay.sender.GetStagedThrough() },
	}
	r.wasIsolated.Store(string(queue.GetAnnotations()[isolationAnnotation]) == "true")
	if saved := queue.GetAnnotations()[peerAnnotation]; saved != nil {
		return r, json.Unmarshal(saved, &r.lastSeen)
	}
	return r, nil
}

// getReplication implements outbox.SenderConfig.GetReplication.
func (r *replicator) getReplication() (isReconciled bool, copyCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isCurrent && !r.grantor.IsDegraded && r.witness.HasEverything(time.Now()) {
		return r.isReconciled, 2
	}
	return r.isReconciled, 1
}

// run pushes after each append and each probeInterval, until ctx ends.
func (r *replicator) run(ctx context.Context) {
	for reportedCount := 1; ctx.Err() == nil; {
		appended := r.outbox.GetStatus().Appended
		isDrained, err := r.pushEntries(ctx)
		err = errors.Join(err, r.early.releaseBatches(r.peerIncarnation, err != nil))
		r.mutex.Lock()
		r.lastError, r.isCurrent = err, r.isCurrent && err == nil
		r.mutex.Unlock()
		if _, copyCount := r.getReplication(); copyCount != reportedCount {
			reportedCount = copyCount
			r.config.Logger.Info("the number of copies has changed", "copies", copyCount, "error", err)
			r.onChange()
		}
		if err != nil {
			appended = nil
		} else if !isDrained {
			continue
		}
		select {
		case <-appended:
		case <-r.peerRestarted:
		case <-time.After(probeInterval):
		case <-ctx.Done():
		}
	}
}

func (r *replicator) pushEntries(ctx context.Context) (isDrained bool, err error) {
	request, end, isDrained, err := r.buildPush()
	if err != nil {
		return false, err
	}
	body, err := request.encodeBody()
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout+time.Duration(len(body))*timeoutPerByte)
	defer cancel()
	var reply pushReply
	sentAt := time.Now()
	if err := r.config.Peer.Call(ctx, http.MethodPost, PeerPath, body, &reply); err != nil {
		r.observeFailure(sentAt, err)
		return false, err
	} else if reply.Version < peerVersion {
		return false, errOutdatedPeer
	}
	if reply.Incarnation != request.ReceiverIncarnation {
		end, isDrained, r.peerConfirmations = r.outbox.FindMissing(reply.Vector), false, nil
	} else if request.LateConfirmations != nil {
		r.peerConfirmations = request.LateConfirmations
	}
	hasLearnedTime := r.outbox.ObserveSharedTime(reply.Time, sentAt)
	if r.applyReply(sentAt, reply, end, isDrained) || hasLearnedTime {
		err = r.outbox.CommitIfPossible()
	}
	return isDrained, err
}

// buildPush returns the next request, and the sequence number before which the peer then has everything.
func (r *replicator) buildPush() (request push, end uint64, isDrained bool, err error) {
	// Only this goroutine writes peerIncarnation, isPeerReconciled and replicatedSequence.
	request = push{
		Lane: r.config.Lane, Store: r.outbox.GetStore(), Incarnation: r.outbox.GetIncarnation(),
		ReceiverIncarnation: r.peerIncarnation, Proof: r.config.computePeerProof(),
	}
	if r.peerIncarnation == 0 || r.lastError != nil {
		return request, r.replicatedSequence, false, nil // A backlog is not read again for each failing probe.
	}
	// The witness speaks only for the entries that the outbox has by then.
	var evidence recovery
	r.mutex.Lock()
	if !r.isPeerReconciled {
		evidence = r.buildRecovery()
	}
	r.mutex.Unlock()
	status := r.outbox.GetStatus()
	entries, end, err := r.readBacklog(status.NextSequence)
	isDrained, request.ChainRevision = end >= status.NextSequence, r.outbox.RaiseChainRevision(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.Entries = slices.DeleteFunc(entries, func(entry outbox.Entry) bool {
		return entry.Counter <= r.peerVector[entry.Writer]
	})
	if late := r.outbox.GetLateConfirmations(); !maps.Equal(late, r.peerConfirmations) {
		request.LateConfirmations = late
	}
	if isDrained && !r.isPeerReconciled {
		evidence.Coverage = evidence.Coverage.TrimBefore(status.Since)
		request.Recovery = &evidence
	}
	return request, end, isDrained, err
}

// readBacklog returns about maxPushBytes of the entries from replicatedSequence on, or at least those before limit.
// end follows the last one.
func (r *replicator) readBacklog(limit uint64) (entries []outbox.Entry, end uint64, err error) {
	end = r.replicatedSequence
	for byteCount := 0; ; {
		first, read, err := r.outbox.Read(end)
		entries, end = append(entries, read...), first+uint64(len(read))
		for _, entry := range read {
			byteCount += len(entry.Ciphertext)
		}
		if err != nil || len(read) == 0 || end >= limit || byteCount >= maxPushBytes {
			return entries, end, err
		}
	}
}

// observeFailure takes a refused connection for silence, since a firewall refuses those of a running peer.
func (r *replicator) observeFailure(sentAt time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.TrustsPeerSilence && !isRefusal(err) && r.witness.HasEverything(sentAt) {
		r.witness.Reset(time.Now())
	}
}

// applyReply reports whether it has staged a change that must not wait for the next commit.
func (r *replicator) applyReply(sentAt time.Time, reply pushReply, end uint64, isDrained bool) (needsCommit bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reply.Incarnation != r.peerIncarnation {
		r.peerIncarnation, r.peerVector = reply.Incarnation, outbox.Vector{}
		maps.Copy(r.peerVector, reply.Vector)
		r.singleCopySequence = r.outbox.GetStatus().NextSequence // The peer's disk may be empty.
		isWitnessed := r.witness.HasEverything(time.Now().Add(-reply.Uptime)) ||
			r.config.TrustsPeerSilence && r.witness.HasEverything(sentAt)
		if reply.State == nil && isWitnessed {
			r.lastSeen.WitnessedStart, needsCommit = outbox.Cursor{Incarnation: reply.Incarnation}, true
		}
	}
	r.replicatedSequence, r.isPeerReconciled, r.hasPeerFileSource = end, reply.State != nil, reply.HasFileSource
	r.grantor.IsDegraded = r.grantor.IsDegraded && !isDrained
	close(r.progressed)
	r.progressed = make(chan struct{})
	hasEverything := reply.HasLease && reply.IsReplicated && r.isPeerReconciled
	if hasEverything {
		r.witness.Reset(sentAt)
	} else if reply.HasLease {
		r.witness.Observe(sentAt, time.Now())
	}
	r.isCurrent = hasEverything && r.isReconciled && end >= r.singleCopySequence
	if reply.State != nil {
		needsCommit = reply.State.Cursor.Incarnation != r.lastSeen.Cursor.Incarnation ||
			!reply.State.RunningAt.Equal(r.lastSeen.RunningAt)
		r.lastSeen.peerState, r.lastSeen.WitnessedStart, r.hasSeenPeer = *reply.State, outbox.Cursor{}, true
		// A fast clock of either relay must not shorten a later loss.
		if now := r.outbox.GetTime().Truncate(time.Minute); hasEverything && !reply.State.Time.IsZero() {
			r.lastSeen.WitnessedAt = slices.MinFunc([]time.Time{reply.State.Time, now}, time.Time.Compare)
		}
		if r.isReconciled && r.outages.resolveOutages(reply.listOutages(r.outbox.GetTime()), sentAt) {
			needsCommit = true
			r.onChange()
		}
	}
	encoded, _ := json.Marshal(r.lastSeen) // It was decoded from JSON.
	r.outbox.StageAnnotation(peerAnnotation, encoded)
	return needsCommit
}

// receivePush serves POST /v1/peer. Everything that the reply describes is durable.
func (r *replicator) receivePush(request push) (reply pushReply, err error) {
	if request.Lane == r.config.Lane {
		return reply, refusal.New(refusal.Conflict, "both relays have --lane %s; each needs its own", request.Lane)
	}
	if err := r.outbox.BindStore(request.Store); err != nil {
		return reply, refusal.New(refusal.Conflict, "%v", err)
	}
	if request.IsEarly {
		return r.receiveEarly(request)
	} else if request.ClosingDay != 0 {
		return reply, r.deliverDay(request.ClosingDay)
	}
	savedIncarnation, err := r.outbox.UseIncarnation()
	if err != nil {
		return reply, err
	}
	reply.Version, reply.Incarnation, reply.Uptime = peerVersion, r.outbox.GetIncarnation(), time.Since(r.openedAt)
	reply.Time, reply.HasFileSource = r.outbox.GetSharedTime(), r.config.HasFileSource
	stagedThrough := r.getStagedThrough().Truncate(time.Minute)
	if request.ReceiverIncarnation != reply.Incarnation {
		reply.Vector, request.Entries, request.Recovery = r.outbox.GetVector(), nil, nil
	}
	r.outbox.RaiseChainRevision(request.ChainRevision)
	if err := r.saveCopies(request); err != nil {
		return reply, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request.Recovery != nil && !r.isReconciled {
		if err := r.reconcile(*request.Recovery); err != nil {
			return reply, err
		}
	}
	if request.Incarnation == r.peerIncarnation && r.peerVector != nil {
		for _, entry := range request.Entries {
			r.peerVector[entry.Writer] = max(r.peerVector[entry.Writer], entry.Counter)
		}
		reply.IsReplicated = r.replicatedSequence >= r.singleCopySequence
	} else if len(r.peerRestarted) == 0 {
		r.peerRestarted <- struct{}{}
	}
	if status := r.outbox.GetStatus(); r.isReconciled {
		cursor := outbox.Cursor{Incarnation: savedIncarnation, Sequence: status.CommittedSequence}
		reply.State = &peerState{cursor, status.Coverage, stagedThrough, *r.savedUptime.Load()}
		reply.Outages, reply.OutageTime = r.outages.listRecent(), r.outbox.GetTime()
	}
	reply.HasLease = r.grantor.Grant(time.Now())
	return reply, nil
}
