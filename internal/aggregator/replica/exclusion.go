package replica

import (
	"cmp"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/wire"
)

// exclusionTimeout is how long a replica is silent before the others exclude it. It is longer than an ordinary restart
// of a process, because writes stop if another replica dies during an exclusion. See journal/decisions/exclusion.md.
const exclusionTimeout = 3 * time.Second

// exclusionProgress is the state with which a shard runs the rules of package exclusion.
type exclusionProgress struct {
	exclusion.Tracker
	// minProbeID is the first probe sent after the last change of the local phase.
	minProbeID uint64
	// mergedCount is how many of the shard's stores have been level with the in-sync set since it was confirmed. They
	// are checked in turn, because under steady writes there may be no moment at which all are level.
	mergedCount int
	// isErasing means that the saved set is left out of Disk.SaveState.
	isErasing bool
}

func (n *Node) advanceExclusions() {
	if !n.areExclusionsDue {
		return
	}
	n.areExclusionsDue = false
	for _, sh := range n.heldShards {
		n.advanceExclusion(sh)
	}
}

// advanceExclusion makes at most one transition, and starts the erasure and the probes that the next one needs.
func (n *Node) advanceExclusion(sh *shard) {
	inputs := n.getExclusionInputs(sh)
	next := sh.ComputeNext(inputs)
	if next != sh.GetLocal() {
		n.setExclusion(sh, next)
		n.advanceShard(sh)
	}
	if next.Saved != 0 && !sh.isErasing && sh.ShouldEraseSaved(inputs.Needed) {
		sh.isErasing, n.state.isDirty = true, true
	}
	if next.Phase == wire.Exclusion_PREPARED || next.Phase == wire.Exclusion_CANCELLING {
		n.areExclusionsDue = true
		n.requestReplies(sh.minProbeID)
	}
}

// setExclusion changes the local exclusion. The caller advances the shard's stores.
func (n *Node) setExclusion(sh *shard, next exclusion.State) {
	if next.Phase == wire.Exclusion_COMMITTED {
		sh.isErasing, n.state.isDirty = false, true
	}
	if next.IsBound() != sh.GetLocal().IsBound() {
		inSync := sh.listIDs(next.SelectCounted(sh.Current | sh.Next))
		n.Logger.Warn("in-sync replicas changed", "shard", sh.code, "in_sync", inSync)
	}
	if next.IsBound() && !sh.GetLocal().IsBound() {
		n.counters.Exclusions++
	}
	sh.Exclusions[sh.self.index] = next
	// Only what peers report after this change may justify the next one; see IsSetPrepared.
	sh.minProbeID, sh.mergedCount = n.nextProbeID, 0
	n.recordStateChange()
}

func (n *Node) getExclusionInputs(sh *shard) exclusion.Inputs {
	now, local := n.GetTime(), sh.GetLocal()
	inputs := exclusion.Inputs{Lost: sh.lost}
	inputs.Fresh = sh.selectSelfAndPeers(func(p *peer) bool { return p.hasReplied(sh.minProbeID) })
	inputs.IsMerged = local.IsActive() && sh.IsSetPrepared(inputs.Fresh) && sh.advanceMergedCount()

	// A joining replica is outside every in-sync set until its move ends.
	responsive := sh.Current & n.selectResponsive(sh)
	recent := sh.Current & sh.selectSelfAndPeers(func(p *peer) bool { return now < p.repliedAt+exclusionTimeout })
	// Each member must be either responsive or silent for exclusionTimeout. One in between may be restarting.
	if recent != sh.Current && recent == responsive && sh.CanBeInSync(recent) {
		// The others stay bound for as long as this replica cannot erase its saved set, so it tries the disk first.
		if local.Phase != wire.Exclusion_NONE || now < n.state.checkedUntil {
			inputs.Candidate = recent
		} else {
			n.state.isCheckDue = !n.state.isSaving
		}
	}
	switch {
	case !sh.CanBeInSync(cmp.Or(local.InSync, local.Saved)):
		inputs.Needed = ^quorum.Set(0) // The set was made under another placement.
	case (responsive | sh.lost).Includes(local.InSync):
		inputs.Needed = responsive // A cancellation that could not finish would only give up the commit.
		isCommitted := local.Phase == wire.Exclusion_COMMITTED || sh.FindCommittedSet() == local.InSync
		if local.IsBound() && isCommitted && !(responsive | sh.lost).Includes(sh.Current) {
			// So would one for a replica that is not ready, while it may be waiting for another that is still silent.
			inputs.Needed &= sh.selectMembers(func(m *member) bool { return m.unreadyCount == 0 })
		}
	}
	return inputs
}

// advanceMergedCount reports whether mergedCount has reached the end of the shard.
func (sh *shard) advanceMergedCount() bool {
	for _, s := range sh.stores[sh.mergedCount:] {
		if !(s.selectMerged() & s.selectReady()).Includes(sh.GetLocal().InSync) {
			return false
		}
		sh.mergedCount++
	}
	return true
}

// selectExcluders returns the peers that are bound to an in-sync set without this node.
func (sh *shard) selectExcluders() quorum.Set {
	return sh.SelectExclusions(func(e exclusion.State) bool { return e.IsBound() && !e.InSync.Has(sh.self.index) })
}

// isWriteQuorum reports whether set has a quorum that this node may count, and that may count this node. By E1, a write
// that depends on any other quorum is never announced by enough replicas, so it is better refused or not started.
func (sh *shard) isWriteQuorum(set quorum.Set) bool {
	return !sh.isSuspended && sh.IsQuorum(sh.GetLocal().SelectCounted(set)&^sh.selectExcluders())
}
