package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// replicaState tracks this node's wire.ReplicaState. It changes rarely, so it is reported and saved whole.
type replicaState struct {
	conflicts map[chain.StoreCode]*wire.Conflict
	sequence  uint64 // The Node.sequence of the last change.
	isDirty   bool   // It has changed since the last Disk.SaveState started.
	isSaving  bool
	retryAt   time.Duration
	// departed holds the saved sets of shards that this node does not hold, until they are erased. One may return first.
	departed []*wire.Exclusion
	// isCheckDue asks for a save of the unchanged state, and checkedUntil ends diskCheckLifetime.
	isCheckDue   bool
	checkedUntil time.Duration
	// emptyStores holds the saved ReplicaState.EmptyStores, and areEmptyStoresDue asks for a save of the current ones.
	emptyStores       map[chain.StoreCode]bool
	areEmptyStoresDue bool
}

func (s *replicaState) isSaved() bool { return !s.isDirty && !s.isSaving }

func (n *Node) recordStateChange() {
	n.sequence++
	n.state.sequence, n.areExclusionsDue = n.sequence, true
}

func (n *Node) buildReportedState() *wire.ReplicaState {
	state := &wire.ReplicaState{
		Conflicts: maps.Clone(n.state.conflicts), IsSaved: n.state.isSaved(), Incarnations: n.listIncarnations(),
	}
	for _, sh := range n.heldShards {
		if local := sh.GetLocal(); local != (exclusion.State{}) {
			state.Exclusions = append(state.Exclusions, sh.encodeExclusion(local))
		}
	}
	return state
}

func (sh *shard) encodeExclusion(e exclusion.State) *wire.Exclusion {
	return &wire.Exclusion{Shard: sh.code, Phase: e.Phase, InSync: sh.listIDs(e.InSync), Saved: sh.listIDs(e.Saved)}
}

func (sh *shard) decodeExclusion(state *wire.ReplicaState) exclusion.State {
	index := slices.IndexFunc(state.GetExclusions(), func(e *wire.Exclusion) bool { return e.Shard == sh.code })
	if index < 0 {
		return exclusion.State{}
	}
	encoded := state.Exclusions[index]
	return exclusion.State{Phase: encoded.Phase, InSync: sh.selectIDs(encoded.InSync), Saved: sh.selectIDs(encoded.Saved)}
}

// loadState takes this node's own state from the disk, or from under the previous catalog.
func (n *Node) loadState(state *wire.ReplicaState) {
	own := &wire.ReplicaState{Exclusions: slices.Concat(state.GetExclusions(), n.state.departed)}
	for _, sh := range n.heldShards {
		sh.Exclusions[sh.self.index] = sh.decodeExclusion(own)
	}
	n.state.departed = slices.DeleteFunc(own.Exclusions, func(e *wire.Exclusion) bool {
		return len(e.Saved) == 0 || slices.ContainsFunc(n.heldShards, func(sh *shard) bool { return sh.code == e.Shard })
	})
	n.state.isDirty = n.state.isDirty || len(n.state.departed) > 0
	n.state.conflicts = map[chain.StoreCode]*wire.Conflict{}
	for code, conflict := range state.GetConflicts() {
		if n.getStore(code) != nil {
			n.state.conflicts[code] = conflict
		}
	}
	n.recordStateChange()
}

// setPeerState records the state that p has reported. It returns the stores that the caller must advance.
func (n *Node) setPeerState(p *peer, state *wire.ReplicaState) (changed []*store) {
	p.state, n.areExclusionsDue = state, true
	for _, sh := range n.heldShards {
		m, reported := sh.getMember(p), sh.decodeExclusion(state)
		if m != nil && (sh.updateUnconfirmed() || sh.Exclusions[m.index] != reported) {
			sh.Exclusions[m.index] = reported
			changed = append(changed, sh.stores...)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(state.Conflicts)) {
		if s := n.getStore(code); s != nil {
			n.mergeConflict(s, state.Conflicts[code])
			changed = append(changed, s)
		}
	}
	return changed
}

// saveState writes the conflicts and the saved sets. The phases end with the process: COMMITTED says that this replica
// holds certain states, which a disk that may be old cannot prove.
func (n *Node) saveState() {
	isStateDue := n.state.isDirty || n.state.isCheckDue
	if !isStateDue && !n.state.areEmptyStoresDue || n.state.isSaving || n.GetTime() < n.state.retryAt {
		return
	}
	state := &wire.ReplicaState{Conflicts: maps.Clone(n.state.conflicts)}
	state.EmptyStores = slices.Sorted(maps.Keys(n.state.emptyStores))
	if !isStateDue { // A new list needs free space, which an erasure and a check must not.
		state.EmptyStores, n.state.areEmptyStoresDue = n.listEmptyStores(), false
	}
	for _, sh := range n.heldShards {
		if saved := sh.GetLocal().Saved; saved != 0 && !sh.isErasing {
			state.Exclusions = append(state.Exclusions, sh.encodeExclusion(exclusion.State{Saved: saved}))
		}
	}
	hasChanges := n.state.isDirty
	n.state.isDirty, n.state.isCheckDue, n.state.isSaving = false, false, true
	n.Disk.SaveState(state, func(err error) {
		if err == nil && !isStateDue {
			n.setEmptyStores(state.EmptyStores)
		}
		n.finishSave(hasChanges, err)
	})
}

// finishSave acts only once the disk equals the state in memory. Until then peers must assume that an erased set is
// still on the disk, and that a conflict is not.
func (n *Node) finishSave(hasChanges bool, err error) {
	n.state.isSaving = false
	n.recordSaveResult(err)
	if err != nil {
		n.state.isDirty, n.state.retryAt = n.state.isDirty || hasChanges, n.GetTime()+maintenanceInterval
	} else {
		n.state.checkedUntil = n.GetTime() + diskCheckLifetime
	}
	if n.state.isDirty {
		return
	}
	n.state.departed = nil
	n.recordStateChange()
	for _, sh := range n.heldShards {
		if sh.isErasing {
			sh.isErasing, sh.Exclusions[sh.self.index].Saved = false, 0
			n.advanceShard(sh)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(n.state.conflicts)) {
		n.advanceStore(n.stores[code])
	}
}
