package relay

// How a till's batch waits for its second copy.

import "time"

// copyBatch returns the number of copies with which the entries from first up to end may be confirmed.
func (r *replicator) copyBatch(first, end uint64, timeout time.Duration) int {
	r.mutex.Lock()
	request := push{
		Lane: r.config.Lane, Incarnation: r.outbox.GetIncarnation(), ReceiverIncarnation: r.peerIncarnation, IsEarly: true,
		Proof: r.config.computePeerProof(),
	}
	hasBacklog := r.lastError == nil && first >= r.replicatedSequence+minBacklogCount
	r.mutex.Unlock()
	if !hasBacklog || first == end {
		return r.waitForCopies(end, timeout)
	}
	deadline := time.Now().Add(timeout)
	if !r.pushEarly(request, first, end, deadline) {
		return r.waitForCopies(end, time.Until(deadline))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.singleCopySequence = max(r.singleCopySequence, end) // The peer's outbox still lacks them.
	return 2
}

// waitForCopies returns 2 once the peer has the entries before end, or 1 once they may be confirmed without it.
func (r *replicator) waitForCopies(end uint64, timeout time.Duration) int {
	deadline, isOverdue := time.Now().Add(timeout), false
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer func() {
		if isOverdue {
			r.grantor.OverdueCount--
		}
	}()
	for r.replicatedSequence < end {
		remaining := time.Until(deadline)
		if !isOverdue && (remaining <= 0 || r.grantor.IsDegraded) {
			isOverdue, r.grantor.IsDegraded = true, true
			r.grantor.OverdueCount++
		}
		if isOverdue {
			remaining = r.grantor.GetRemaining(time.Now())
		}
		if remaining <= 0 || isOverdue && !r.config.TrustsPeerSilence { // Only that option relies on the lease.
			r.singleCopySequence = max(r.singleCopySequence, end)
			return 1
		}
		progressed := r.progressed
		r.mutex.Unlock()
		select {
		case <-progressed:
		case <-time.After(remaining):
		}
		r.mutex.Lock()
	}
	return 2
}
