package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// After a loss, replicas are ready without a current state: they have none, or their promise shows a restore. An old
// disk or a former replica can then bring a newer one, of any epoch, which still lacks the last acks.
//
// Invariant R8: only a gateway ends that condition. A state that no ready member has, and no majority, is taken under
// R7, with a promise that shows a restore for it. See journal/decisions/nested-epoch-margins.md.

// showsRestore reports whether promise makes a state of stateEpoch one of the RestoredStores, unless it is final.
func (n *Node) showsRestore(s *store, stateEpoch uint64, promise crdt.Promise) bool {
	return crdt.IsRestored(max(stateEpoch, n.catalog.Stores[s.code].AcceptedEpoch), promise.Epoch)
}

// lacksCurrentState reports whether R8 applies to a state of stateEpoch. It does not if a ready quorum has granted that
// epoch, since the state is then a gateway's new write.
func (n *Node) lacksCurrentState(s *store, stateEpoch uint64) bool {
	ready := s.selectReady()
	voters := s.selectEntries(func(e *entry) bool { return e.promise.Epoch == stateEpoch && e.promise.Claimant != 0 })
	if s.shard.IsQuorum(ready & voters) {
		return false
	}
	return ready != 0 && s.areUnreadyMinority(n.selectCurrent(s))
}

// selectCurrent returns the members that have a current state.
func (n *Node) selectCurrent(s *store) quorum.Set {
	return s.selectEntries(func(e *entry) bool {
		return e.head != crdt.Head{} && !e.wasEmpty && !n.showsRestore(s, e.head.Epoch, e.promise)
	})
}

// areUnreadyMinority reports whether all of holders can be old disks, and no former replicas stand for the others.
func (s *store) areUnreadyMinority(holders quorum.Set) bool {
	return s.selectReady()&holders == 0 && s.shard.hasMajorityOfBoth(^holders) && s.findSkippedMove() == 0
}

func (sh *shard) hasMajorityOfBoth(set quorum.Set) bool {
	return set.HasMajorityOf(sh.Current) && set.HasMajorityOf(sh.Next)
}

// expireMissedPromise resets entry.wasEmpty if this replica has only missed the end of a loss: a ready member has a
// current state that follows store.startPromiseEpoch with no further loss between them.
func (n *Node) expireMissedPromise(s *store) {
	if s.startPromiseEpoch == 0 || !s.local.wasEmpty {
		return
	}
	successors := s.selectEntries(func(e *entry) bool {
		epoch := max(e.head.Epoch, n.catalog.Stores[s.code].AcceptedEpoch)
		return e.isReady && !n.showsRestore(s, e.head.Epoch, e.promise) &&
			epoch >= s.startPromiseEpoch && !crdt.IsRestored(s.startPromiseEpoch, epoch)
	})
	if successors != 0 {
		n.updateLocalEntry(s, func(e *entry) { e.wasEmpty = false })
	}
}

// isForeignState reports whether summary is a former replica's that no member has, of a writer that is neither that of
// the local state nor a member's claimant. A new gateway on empty replicas reuses epochs, so a state from before that
// loss can have the higher head.
func (s *store) isForeignState(summary *wire.Summary) bool {
	head, writer := crdt.GetHead(summary), summary.GetWriter()
	isFormer := slices.ContainsFunc(s.formers, func(former formerState) bool {
		return s.needsFormerState(former) && !former.head.Less(head)
	})
	return isFormer && s.summary != nil && writer != s.summary.Writer && s.findSkippedMove() == 0 &&
		s.selectEntries(func(e *entry) bool { return !e.head.Less(head) || writer != 0 && e.promise.Claimant == writer }) == 0
}

// defersRepair reports whether R8 or R9 keeps a replica from applying delta yet, and starts the promise if it can.
func (n *Node) defersRepair(s *store, delta *wire.Delta) bool {
	sh, summary := s.shard, delta.GetSummary()
	isLacking := s.local.isReady && n.lacksCurrentState(s, summary.GetEpoch())
	isForeign, isOtherHistory := s.isForeignState(summary), n.isOtherHistory(s, summary.GetHistoryId())
	if sh.hasSoleReplica() || !isLacking && !isForeign && !isOtherHistory ||
		crdt.CheckOrder(s.local.head, delta) != nil || n.showsRestore(s, summary.GetEpoch(), s.local.promise) ||
		IsFinal(summary, &n.catalog.Stores[s.code]) {
		return false
	}
	// A member that has the state may still report.
	reported := sh.selectReported() | sh.lost
	if !isForeign {
		reported &^= n.selectHistoryHolders(s, summary.GetHistoryId())
	}
	if !n.expectsReport() && (isLacking || sh.hasMajorityOfBoth(reported) || s.hasMergedRequired()) {
		n.saveLossPromise(s, summary.GetEpoch())
	}
	return true
}
