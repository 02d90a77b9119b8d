package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// Replicas that ran on empty disks can hold a history whose heads are above a backup's, and which lacks its days.
//
// Invariant R4: a recovery replaces a state from a backup only by one that has its days, and a gateway only in an epoch
// that was granted over it. Otherwise the store is forked: this replica stays unready for it, and the others keep their
// history. Once all are restored, one at a time or together, the gateway adopts the backup's.

// forkState is what R4 knows about the local state of a store. A new local state resets it.
type forkState struct {
	// backupManifest is the local manifest, once the first fetch has read it.
	backupManifest *wire.Manifest
	// rejectedHeads lists the states of peers that lack days of the backup. They are not fetched again.
	rejectedHeads []crdt.Head
}

// holdsBackup reports whether the local state is from a backup. Any replica adopts the promise of a restore, but only
// its states have that gap.
func (s *store) holdsBackup() bool {
	return crdt.IsRestored(s.local.head.Epoch, s.local.promise.Epoch) &&
		slices.ContainsFunc(s.summary.GetGaps(), func(gap *wire.Gap) bool { return gap.Reason == wire.Gap_RESTORED_BACKUP })
}

func (s *store) needsBackupManifest() bool {
	return !s.local.isReady && s.backupManifest == nil && s.holdsBackup()
}

// hasRivalAtHead reports whether a peer has other cells under the head of the backup.
func (s *store) hasRivalAtHead() bool {
	return s.holdsBackup() && s.selectEntries(func(e *entry) bool {
		return e.head == s.local.head && e.digest != 0 && e.digest != s.summary.Digest
	}) != 0
}

// rejectFork reports whether R4 forbids the peer's delta, and records its head if so. A ready replica must follow its
// peers, since it counts in their quorums.
func (s *store) rejectFork(delta *wire.Delta) bool {
	if s.needsBackupManifest() {
		return true // A fetch brings the state again.
	}
	if s.local.isReady || !s.holdsBackup() ||
		!crdt.IsOtherHistory(s.summary, delta.Summary) && !crdt.DeletesDay(delta, s.backupManifest) {
		return false
	}
	s.rejectedHeads = slices.DeleteFunc(s.rejectedHeads, func(head crdt.Head) bool {
		return head == crdt.GetHead(delta.Summary) || s.selectEntries(func(e *entry) bool { return e.head == head }) == 0
	})
	s.rejectedHeads = append(s.rejectedHeads, crdt.GetHead(delta.Summary))
	s.rejectFormerStates(crdt.GetHead(delta.Summary))
	return true
}

// needsNewClaim reports whether R4 forbids a push in epoch. A replica that was unready during a claim has no claimant
// for it, and the grant then showed the gateway another state.
func (s *store) needsNewClaim(epoch uint64) bool {
	return s.holdsBackup() && (s.local.promise.Epoch != epoch || s.local.promise.Claimant == 0)
}

// selectSources returns the peers that are ahead with a state that R4 may allow.
func (s *store) selectSources() quorum.Set {
	return s.selectEntries(func(e *entry) bool {
		return s.local.head.Less(e.head) && (s.local.isReady || !slices.Contains(s.rejectedHeads, e.head))
	})
}

// trackFork keeps shard.forkedStores current.
func (s *store) trackFork() {
	if !s.local.isReady && (len(s.rejectedHeads) > 0 && s.isBehind() || s.hasRivalAtHead()) {
		s.shard.forkedStores[s.code] = true
	} else {
		delete(s.shard.forkedStores, s.code)
	}
}

// ListForkedStores returns the stores, ascending, that stay unready because their backup has days that peers lack.
func (n *Node) ListForkedStores() (codes []chain.StoreCode) {
	for _, sh := range n.heldShards {
		for code := range sh.forkedStores {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return codes
}
