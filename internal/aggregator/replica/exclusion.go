package replica

import (
	"cmp"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// exclusionTimeout is how long a replica is silent before the others exclude it. It is longer than an ordinary restart
// of a process, because writes stop if another replica dies during an exclusion. See journal/decisions/exclusion.md.
const exclusionTimeout = 3 * time.Second

// exclusionProgress is the state with which a shard runs the rules of exclusion_rules.go.
type exclusionProgress struct {
	exclusionTable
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
	next := sh.computeNext(inputs)
	if next != sh.getLocal() {
		n.setExclusion(sh, next)
		n.advanceShard(sh)
	}
	if next.saved != 0 && !sh.isErasing && sh.shouldEraseSaved(inputs.needed) {
		sh.isErasing, n.state.isDirty = true, true
	}
	if next.phase == wire.Exclusion_PREPARED || next.phase == wire.Exclusion_CANCELLING {
		n.areExclusionsDue = true
		n.requestReplies(sh.minProbeID)
	}
}

// setExclusion changes the local exclusion. The caller advances the shard's stores.
func (n *Node) setExclusion(sh *shard, next exclusion) {
	if next.phase == wire.Exclusion_COMMITTED {
		sh.isErasing, n.state.isDirty = false, true
	}
	if next.isBound() != sh.getLocal().isBound() {
		inSync := sh.listIDs(next.selectCounted(sh.current | sh.next))
		n.Logger.Warn("in-sync replicas changed", "shard", sh.code, "in_sync", inSync)
	}
	if next.isBound() && !sh.getLocal().isBound() {
		n.counters.Exclusions++
	}
	sh.exclusions[sh.self.index] = next
	// Only what peers report after this change may justify the next one; see isSetPrepared.
	sh.minProbeID, sh.mergedCount = n.nextProbeID, 0
	n.recordStateChange()
}

func (n *Node) getExclusionInputs(sh *shard) exclusionInputs {
	now, local := n.GetTime(), sh.getLocal()
	inputs := exclusionInputs{lost: sh.lost}
	inputs.fresh = sh.selectSelfAndPeers(func(p *peer) bool { return p.hasReplied(sh.minProbeID) })
	inputs.isMerged = local.isActive() && sh.isSetPrepared(inputs.fresh) && sh.advanceMergedCount()

	// A joining replica is outside every in-sync set until its move ends.
	responsive := sh.current & n.selectResponsive(sh)
	recent := sh.current & sh.selectSelfAndPeers(func(p *peer) bool { return now < p.repliedAt+exclusionTimeout })
	// Each member must be either responsive or silent for exclusionTimeout. One in between may be restarting.
	if recent != sh.current && recent == responsive && sh.canBeInSync(recent) {
		// The others stay bound for as long as this replica cannot erase its saved set, so it tries the disk first.
		if local.phase != wire.Exclusion_NONE || now < n.state.checkedUntil {
			inputs.candidate = recent
		} else {
			n.state.isCheckDue = !n.state.isSaving
		}
	}
	switch {
	case !sh.canBeInSync(cmp.Or(local.inSync, local.saved)):
		inputs.needed = ^memberSet(0) // The set was made under another placement.
	case (responsive | sh.lost).includes(local.inSync):
		inputs.needed = responsive // A cancellation that could not finish would only give up the commit.
		isCommitted := local.phase == wire.Exclusion_COMMITTED || sh.findCommittedSet() == local.inSync
		if local.isBound() && isCommitted && !(responsive | sh.lost).includes(sh.current) {
			// So would one for a replica that is not ready, while it may be waiting for another that is still silent.
			inputs.needed &= sh.selectMembers(func(m *member) bool { return m.unreadyCount == 0 })
		}
	}
	return inputs
}

// advanceMergedCount reports whether mergedCount has reached the end of the shard.
func (sh *shard) advanceMergedCount() bool {
	for _, s := range sh.stores[sh.mergedCount:] {
		if !(s.selectMerged() & s.selectReady()).includes(sh.getLocal().inSync) {
			return false
		}
		sh.mergedCount++
	}
	return true
}

// selectExcluders returns the peers that are bound to an in-sync set without this node.
func (sh *shard) selectExcluders() memberSet {
	return sh.selectExclusions(func(e exclusion) bool { return e.isBound() && !e.inSync.has(sh.self.index) })
}

// isWriteQuorum reports whether set has a quorum that this node may count, and that may count this node. By E1, a write
// that depends on any other quorum is never announced by enough replicas, so it is better refused or not started.
func (sh *shard) isWriteQuorum(set memberSet) bool {
	return !sh.isSuspended && sh.isQuorum(sh.getLocal().selectCounted(set)&^sh.selectExcluders())
}
