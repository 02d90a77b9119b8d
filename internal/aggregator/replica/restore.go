package replica

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// RestoredStores holds the promised epoch of each store whose committed state is from a backup or a minority (R7),
// until its gateway has written again or the operator has accepted the loss. Earlier answers may have had a later
// version, so no query may answer for these stores. It is immutable.
//
// The evidence is the promise that a restore writes. Every ready replica has it (R2), whatever disk it started on.
type RestoredStores map[chain.StoreCode]uint64

// IsFinal reports whether no sale of store can be missing from summary: the store is purged, or a backup proves summary
// to be its last state before its retirement. No promise makes such a store unavailable, which no gateway would end.
func IsFinal(summary *wire.Summary, store *chain.Store) bool {
	return store.Retirement.IsPurged ||
		summary.GetFinalRetirement() != 0 && summary.FinalRetirement == store.Retirement.Revision
}

// IsRestored reports whether promisedEpoch makes store, with the state of summary, one of the RestoredStores.
func IsRestored(summary *wire.Summary, promisedEpoch uint64, store *chain.Store) bool {
	return crdt.IsRestored(max(summary.GetEpoch(), store.AcceptedEpoch), promisedEpoch) && !IsFinal(summary, store)
}

// adoptFinalMark saves the mark with which a peer's restore has proved the local state to be final. Anti-entropy would
// not bring it, since the head is the same.
func (n *Node) adoptFinalMark(s *store) {
	revision := n.catalog.Stores[s.code].Retirement.Revision
	if revision == 0 || s.summary == nil || s.local.finalRetirement == revision || s.isMarkRejected {
		return
	}
	markers := s.selectEntries(func(e *entry) bool {
		return e.finalRetirement == revision && e.head == s.local.head && e.digest == s.summary.Digest
	})
	if markers != 0 {
		marked := proto.CloneOf(s.summary)
		marked.FinalRetirement = revision
		delta := &wire.Delta{Store: s.code, FromVersion: marked.Version, Summary: marked}
		n.applyDelta(s, delta, wire.PriorityLive, func(err error) { s.isMarkRejected = err != nil && !isDiskFailure(err) })
	}
}

// restoreTracker copies its set only when that is read after a change, since a start changes it for every store.
type restoreTracker struct {
	current RestoredStores
	// snapshot is nil after a change.
	snapshot *RestoredStores
}

// GetRestoredStores is like GetConflicts: an entry leaves after the state that ends it is committed.
func (n *Node) GetRestoredStores() *RestoredStores {
	if n.restored.snapshot == nil {
		n.restored.snapshot = new(maps.Clone(n.restored.current))
	}
	return n.restored.snapshot
}

// trackRestore follows each change of the local entry, the committed state or the catalog entry of s.
func (n *Node) trackRestore(s *store) {
	var epoch uint64
	if s.shard != nil {
		s.shard.updateState(s)
	}
	if s.shard != nil && s.local.isReady && IsRestored(s.committed, s.local.promise.Epoch, &n.catalog.Stores[s.code]) {
		epoch = s.local.promise.Epoch
	}
	if n.restored.current[s.code] == epoch {
		return
	}
	n.restored.current[s.code], n.restored.snapshot = epoch, nil
	if epoch == 0 {
		delete(n.restored.current, s.code)
	}
}
