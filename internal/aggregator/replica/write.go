package replica

import (
	"errors"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxLiveBytes is the size of the largest delta in wire.PriorityLive: about two hours of liveCategoryCount categories.
	maxLiveBytes      = 12 << 10
	liveCategoryCount = 500
	// Deltas that peers forward past these bounds are dropped, and anti-entropy fetches their content.
	maxForwardedBytes = 64 << 20
	maxQueuedDeltas   = 8
)

// queuedDelta is a peer's delta that waits for the store's write in progress.
type queuedDelta struct {
	delta    *wire.Delta
	size     int
	isRepair bool
}

func getDeltaSize(delta *wire.Delta) int {
	const overheadBytes = 64
	size := overheadBytes
	for _, block := range delta.Blocks {
		size += overheadBytes + len(block.Cells)
	}
	return size
}

// getPriority scales maxLiveBytes with the catalog, so that an hour of every category is always live.
func (n *Node) getPriority(size int) wire.Priority {
	if size > maxLiveBytes && size > len(n.catalog.Products)*maxLiveBytes/liveCategoryCount {
		return wire.PriorityBacklog
	}
	return wire.PriorityLive
}

// queueDelta accepts a forward or a repair. A repair is exempt from maxForwardedBytes, because it is what replaces a
// dropped forward, and the fetch window bounds their number.
func (n *Node) queueDelta(delta *wire.Delta, isRepair bool) {
	s := n.getStore(delta.Store)
	if s == nil {
		return
	}
	size := getDeltaSize(delta)
	if isRepair {
		n.resizeFetchWindow(s, size)
	}
	if len(s.queued) >= maxQueuedDeltas || !isRepair && n.forwardedBytes+size > maxForwardedBytes {
		return
	}
	n.forwardedBytes += size
	s.queued = append(s.queued, queuedDelta{delta, size, isRepair})
	n.advanceStore(s)
}

func (s *store) dequeueDelta() queuedDelta {
	next := s.queued[0]
	s.queued[0], s.queued = queuedDelta{}, s.queued[1:]
	return next
}

// canWrite allows one write at a time for a store, which orders deltas and promises on the disk as they were checked
// here. Otherwise a delta of an old epoch could land after the promise that fences it (C2).
func (s *store) canWrite() bool { return !s.isWriting && !s.mustRetryWrite }

// startQueuedWrite adopts the peers' highest promise or, failing that, applies a delta from a peer. The promise comes
// first, so that a steady writer cannot delay the claim that replaces it.
func (n *Node) startQueuedWrite(s *store) {
	if !s.canWrite() {
		return
	}
	// The catalog outlasts the disks, and takes each state below its accepted epoch for that of a restore.
	catalogEpoch := max(n.catalog.Stores[s.code].AcceptedEpoch, n.catalog.OmittedPromises[s.code])
	promise := crdt.Promise{Epoch: max(s.local.getMinEpoch(), catalogEpoch)}
	for _, e := range s.entries {
		if e.promise.Epoch > promise.Epoch {
			promise = e.promise
			if !e.isReady && n.lacksCurrentState(s, promise.Epoch) {
				promise.Claimant = 0 // R8 must not take an old disk's claim for a new one.
			}
		}
	}
	for _, former := range s.formers { // Without its promise, a state from a backup would look current.
		if s.needsFormerState(former) && former.promisedEpoch > promise.Epoch {
			promise = crdt.Promise{Epoch: former.promisedEpoch}
		}
	}
	if promise.Epoch > s.local.getMinEpoch() {
		if !s.local.isReady {
			promise.Claimant = 0 // An earlier incarnation may have promised this epoch to another claimant.
		}
		n.savePromise(s, promise)
		return
	}
	for len(s.queued) > 0 && !n.awaitsEmptyStores(s) {
		isRejected := n.rejectFormerHistory(s, s.queued[0])
		if s.queued[0].isRepair && !isRejected && n.defersRepair(s, s.queued[0].delta) {
			return
		}
		next := s.dequeueDelta()
		// A repair is already durable on a peer and may have been acked, so the promise does not apply to it.
		isFenced := !next.isRepair && next.delta.GetSummary().GetEpoch() < s.local.getMinEpoch()
		finish := func(err error) {
			n.forwardedBytes -= next.size
			if next.isRepair {
				n.finishFetch(s, err)
			}
		}
		err := crdt.CheckOrder(s.local.head, next.delta)
		if err != nil || isFenced || isRejected || s.rejectFork(next.delta) {
			finish(err)
			continue
		}
		n.applyDelta(s, next.delta, n.getPriority(next.size), finish)
		return
	}
	n.adoptFinalMark(s)
}

func (n *Node) savePromise(s *store, promise crdt.Promise) {
	n.startWrite(s)
	n.Disk.SavePromise(s.code, promise, func(err error) { n.finishWrite(s, err) })
}

func (n *Node) applyDelta(s *store, delta *wire.Delta, priority wire.Priority, done func(error)) {
	n.startWrite(s)
	n.Disk.Apply(delta, priority, func(err error) {
		switch {
		case err == nil:
			n.counters.AppliedDeltas++
			n.rememberDelta(s, delta)
		case errors.Is(err, crdt.ErrDiverged):
			n.counters.DigestMismatches++
			n.Logger.Warn("delta does not match its digest; repairing by manifest", "store", n.catalog.Stores[s.code].ID)
		}
		done(err)
		n.finishWrite(s, err)
	})
}

// isDiskFailure tells a failed write from a delta that the join rejected.
func isDiskFailure(err error) bool {
	return err != nil && !errors.Is(err, crdt.ErrStale) && !errors.Is(err, crdt.ErrGap) &&
		!errors.Is(err, crdt.ErrDiverged) && !errors.Is(err, crdt.ErrInvalid)
}

// finishWrite takes the disk's record as the truth, whatever the write returned. The local entry advances its head and
// promise only here, so a peer never hears of either before it is fsynced.
func (n *Node) finishWrite(s *store, err error) {
	n.writeCount--
	s.isWriting, s.mustRetryWrite = false, isDiskFailure(err)
	n.writeDeadline = n.GetTime() + diskTimeout
	n.recordWriteResult(err)
	if s.shard == nil {
		n.recordFormerWrite(s)
		return
	}
	summary, promise := n.Disk.GetRecord(s.code)
	head := crdt.GetHead(summary)
	if head.Less(s.local.head) {
		n.HandleDamage([]chain.StoreCode{s.code}) // The disk found damage, and its report is still on the way.
		return
	}
	if head != s.local.head || summary.GetFinalRetirement() != s.local.finalRetirement {
		s.summary, s.uncommitted, s.repairDeadline = summary, append(s.uncommitted, summary), 0
		s.forkState = forkState{}
		n.unannounced = append(n.unannounced, writtenHead{s, head, n.getAnnounceDeadline()})
	}
	n.updateLocalEntry(s, func(e *entry) {
		e.setSummary(summary)
		e.promise = promise
	})
	n.advanceStore(s)
}
