package replica

import (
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
	holders := s.selectEntries(func(e *entry) bool {
		return e.head != crdt.Head{} && !e.wasEmpty && !n.showsRestore(s, e.head.Epoch, e.promise)
	})
	return ready != 0 && ready&holders == 0 && s.shard.hasMajorityOfBoth(^holders) && s.findSkippedMove() == 0
}

func (sh *shard) hasMajorityOfBoth(set quorum.Set) bool {
	return set.HasMajorityOf(sh.Current) && set.HasMajorityOf(sh.Next)
}

// predatesHistory reports whether summary is a former replica's, from before the history that a new gateway has begun
// on empty replicas. That gateway reuses epochs, so the earlier state can have the higher head.
func (s *store) predatesHistory(summary *wire.Summary) bool {
	return s.isBehindFormer() && !s.isBehind() && summary.GetWriter() != s.summary.GetWriter() &&
		crdt.BeginsLater(s.summary, summary)
}

// defersRepair reports whether R8 keeps a ready replica from applying delta yet, and starts the promise if it can.
func (n *Node) defersRepair(s *store, delta *wire.Delta) bool {
	summary := delta.GetSummary()
	if !s.local.isReady || s.shard.hasSoleReplica() ||
		!n.lacksCurrentState(s, summary.GetEpoch()) && !s.predatesHistory(summary) ||
		crdt.CheckOrder(s.local.head, delta) != nil || n.showsRestore(s, summary.GetEpoch(), s.local.promise) ||
		IsFinal(summary, &n.catalog.Stores[s.code]) {
		return false
	}
	if !n.expectsReport() { // A ready member that has the state may still report.
		n.saveLossPromise(s, summary.GetEpoch())
	}
	return true
}
