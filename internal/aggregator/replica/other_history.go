package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// A new gateway on empty replicas reuses epochs, so a state from before that loss can have the higher head. Only
// Summary.history_id shows that it does not continue the members' state.
//
// Invariant R9: a state replaces one of another history only if a ready member or a majority has its history, or else
// under R7. See journal/decisions/history-id.md.

// selectOtherHistories returns the members whose state is known not to be of historyID. An id of 0 in an entry proves
// nothing, since a state that was saved before 0.6.0 has none.
func (s *store) selectOtherHistories(historyID uint64) quorum.Set {
	return s.selectEntries(func(e *entry) bool { return e.historyID != 0 && e.historyID != historyID })
}

// selectHistoryHolders returns the members whose state is current, and can be of historyID.
func (n *Node) selectHistoryHolders(s *store, historyID uint64) quorum.Set {
	return n.selectCurrent(s) &^ s.selectOtherHistories(historyID)
}

// isOtherHistory reports whether R9 requires a promise for a state of historyID.
func (n *Node) isOtherHistory(s *store, historyID uint64) bool {
	return s.selectOtherHistories(historyID) != 0 && s.areUnreadyMinority(n.selectHistoryHolders(s, historyID))
}

// provesRival reports whether the state of e can fence the writer of pushed. Before its holder is ready, a state of
// another history can be from an old disk.
func (e *entry) provesRival(pushed *wire.Summary) bool {
	return e.isReady || e.historyID == pushed.HistoryId
}

// hasSuccessorIn reports whether a member has a state of epoch that can fence the writer of pushed.
func (s *store) hasSuccessorIn(epoch uint64, pushed *wire.Summary) bool {
	return s.selectEntries(func(e *entry) bool { return e.head.Epoch == epoch && e.provesRival(pushed) }) != 0
}

// hasOtherHistory reports whether the local state is known not to be of historyID.
func (s *store) hasOtherHistory(historyID uint64) bool {
	return historyID != 0 && s.local.historyID != 0 && historyID != s.local.historyID
}

// isBehindFormerHistory reports whether s must fetch a former state of another history.
func (s *store) isBehindFormerHistory() bool {
	return slices.ContainsFunc(s.formers, func(former formerState) bool {
		return s.needsFormerState(former) && s.hasOtherHistory(former.historyID)
	})
}

// hasEachDay reports whether the local state has cells for each day of the state of delta. Only the reply to a
// manifest, which has FromVersion 0, can show that.
func (s *store) hasEachDay(delta *wire.Delta) bool {
	return s.formerManifest != nil && delta.FromVersion == 0 && !crdt.AddsDay(delta, s.formerManifest)
}

// rejectFormerHistory reports whether the local state stays in place of a repair that no member has, and records
// its head if so. That needs a majority with another history, which has each day of the repair. The former replica
// keeps its copy (H1).
func (n *Node) rejectFormerHistory(s *store, queued queuedDelta) bool {
	summary := queued.delta.GetSummary()
	if !queued.isRepair || !s.hasOtherHistory(summary.GetHistoryId()) || !s.hasEachDay(queued.delta) {
		return false
	}
	holders := n.selectCurrent(s) & s.selectEntries(func(e *entry) bool { return e.historyID == s.local.historyID })
	head := crdt.GetHead(summary)
	if s.selectEntries(func(e *entry) bool { return !e.head.Less(head) }) != 0 || s.findSkippedMove() != 0 ||
		!s.shard.hasMajorityOfBoth(holders) {
		return false
	}
	n.Logger.Warn("ignoring a former replica's state of another history; that replica keeps the shard",
		"store", n.catalog.Stores[s.code].ID, "epoch", head.Epoch, "version", head.Version)
	s.rejectFormerStates(head)
	return true
}
