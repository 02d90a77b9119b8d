package replica

import "github.com/storesum/storesum/internal/wire"

// This file holds the rules by which the other replicas exclude a silent one, so that one of them can restart and
// recover without it. The rules are pure functions, which TestExclusionIsSafeInEveryInterleaving searches.
//
// Invariant E1: a bound replica votes only for what a quorum inside its in-sync set holds.
// Invariant E2: while a replica is in phase COMMITTED, or has the set saved on a disk that has lost nothing, it holds
// what any member voted for before it prepared, and every ready member is bound to the same set.
//
// Every quorum includes a member of the set, so by E1 and E2 no decision depends on an excluded replica's disk.

// exclusion is one replica's state in the exclusion protocol of one shard. Its phases resemble two-phase commit:
//
//	NONE, PROPOSED   the replica votes freely; PROPOSED only tells the peers which set it would prepare
//	PREPARED         it is bound to inSync (E1)
//	COMMITTED        it has seen the whole set prepared and has merged their states, so E2 holds
//	CANCELLING       it is still bound, until no member relies on that
//
// There is no term number, because an old disk would roll it back.
type exclusion struct {
	phase  wire.Exclusion_Phase
	inSync memberSet // Empty in phase NONE.
	// saved is the in-sync set that may be on the disk. It is set before the write, and cleared after the erasure.
	saved memberSet
}

// isActive reports whether the replica relies on the other members' exclusions, or may come to without another probe.
func (e exclusion) isActive() bool {
	return e.phase == wire.Exclusion_PREPARED || e.phase == wire.Exclusion_COMMITTED
}

// isBound reports whether E1 applies to the replica.
func (e exclusion) isBound() bool { return e.isActive() || e.phase == wire.Exclusion_CANCELLING }

func (e exclusion) hasOtherSetSaved() bool { return e.saved != 0 && e.saved != e.inSync }

// selectCounted returns the members of set that the replica may count toward a vote.
func (e exclusion) selectCounted(set memberSet) memberSet {
	if e.isBound() {
		return set & e.inSync
	}
	return set
}

// getStateAfterDamage returns the exclusion of a replica that has lost data while running. It no longer holds what E2
// says, so it leaves COMMITTED. It stays bound, because its peers rely on E1.
func (e exclusion) getStateAfterDamage() exclusion {
	if e.phase == wire.Exclusion_COMMITTED {
		e.phase = wire.Exclusion_PREPARED
	}
	return e
}

// exclusionTable is what one replica knows of a shard's exclusions.
type exclusionTable struct {
	selfIndex int
	// exclusions is indexed by member. It is zero for a peer that has not reported to this incarnation.
	exclusions []exclusion
}

// exclusionInputs is all else that a transition depends on. Safety depends only on fresh, lost and isMerged.
type exclusionInputs struct {
	// candidate is the quorum that remains without the silent members, or empty if no exclusion is called for.
	candidate memberSet
	// needed holds the members that an in-sync set must include to be kept.
	needed memberSet
	// fresh holds this replica, and the peers that have answered a probe sent after its last change of phase.
	fresh memberSet
	// lost holds the members that never run again.
	lost memberSet
	// isMerged means that, for each store, this replica has been level with the fresh, ready entries of the whole set.
	isMerged bool
}

func (t exclusionTable) getLocal() exclusion { return t.exclusions[t.selfIndex] }

func (t exclusionTable) selectExclusions(predicate func(exclusion) bool) (set memberSet) {
	for index, e := range t.exclusions {
		if predicate(e) {
			set |= 1 << index
		}
	}
	return set
}

// isSetPrepared reports whether the whole set was active after this replica prepared.
//
// Committing and cancelling each change the local phase first and read the others' afterward. So of two replicas that
// try the one and the other concurrently, at least one sees the other and waits.
func (t exclusionTable) isSetPrepared(fresh memberSet) bool {
	inSync := t.getLocal().inSync
	active := t.selectExclusions(func(e exclusion) bool { return e.isActive() && e.inSync == inSync })
	return (active & fresh).includes(inSync)
}

// findCommittedSet returns the in-sync set of a committed peer that counts on this replica, or the empty set.
func (t exclusionTable) findCommittedSet() memberSet {
	for index, e := range t.exclusions {
		if index != t.selfIndex && e.phase == wire.Exclusion_COMMITTED && e.inSync.includes(1<<index|1<<t.selfIndex) {
			return e.inSync
		}
	}
	return 0
}

// computeNext returns the local exclusion after at most one transition.
func (t exclusionTable) computeNext(inputs exclusionInputs) exclusion {
	next := t.getLocal()
	switch {
	case !next.isBound():
		next.phase, next.inSync = t.chooseExclusion(inputs.candidate)
	case next.isActive() && !next.inSync.includes(inputs.needed):
		next.phase = wire.Exclusion_CANCELLING
	case next.isActive():
		if t.isSetPrepared(inputs.fresh) && inputs.isMerged && !next.hasOtherSetSaved() {
			next.phase, next.saved = wire.Exclusion_COMMITTED, next.inSync
		}
	case inputs.candidate == next.inSync:
		next.phase = wire.Exclusion_PREPARED
	case t.canFinishCancelling(inputs):
		next.phase, next.inSync = wire.Exclusion_NONE, 0
	}
	return next
}

// chooseExclusion returns the phase and set of a replica that is not bound. To prepare is safe, but stops writes
// if another member dies, so a replica only proposes until the whole set agrees.
func (t exclusionTable) chooseExclusion(candidate memberSet) (wire.Exclusion_Phase, memberSet) {
	if committed := t.findCommittedSet(); committed != 0 {
		return wire.Exclusion_PREPARED, committed // An earlier incarnation prepared this set.
	}
	if candidate == 0 {
		return wire.Exclusion_NONE, 0
	}
	agreeing := t.selectExclusions(func(e exclusion) bool { return e.inSync == candidate }) | 1<<t.selfIndex
	if agreeing.includes(candidate) {
		return wire.Exclusion_PREPARED, candidate
	}
	return wire.Exclusion_PROPOSED, candidate
}

// canFinishCancelling reports whether no member relies on this replica's being bound, now or after a restart. A member
// that has not answered a fresh probe may have committed since its last report, so it counts as relying.
func (t exclusionTable) canFinishCancelling(inputs exclusionInputs) bool {
	inSync := t.getLocal().inSync
	relying := t.selectExclusions(func(e exclusion) bool {
		return e.isActive() && e.inSync == inSync || e.saved == inSync
	})
	return (inputs.fresh&^relying | inputs.lost).includes(inSync)
}

// shouldEraseSaved reports whether the saved set is of no more use.
func (t exclusionTable) shouldEraseSaved(needed memberSet) bool {
	local := t.getLocal()
	if local.isBound() {
		return !local.isActive() || local.saved != local.inSync
	}
	return !local.saved.includes(needed)
}

// selectRecoverySources returns the members of required that this replica must merge from before it is ready.
// It returns false while readiness would break E2.
func (t exclusionTable) selectRecoverySources(required memberSet) (memberSet, bool) {
	local := t.getLocal()
	if local.isActive() && !local.hasOtherSetSaved() {
		// One saved set proves nothing, because the disk may be old. But the set is a majority, so one of its disks is not.
		savers := t.selectExclusions(func(e exclusion) bool { return e.saved == local.inSync })
		if t.findCommittedSet() == local.inSync || savers.includes(local.inSync) {
			return local.inSync, true
		}
	}
	// A ready replica's disk counts as intact, so it must not keep a set that nothing confirms. Nor may the replica vote
	// freely while a peer's disk says that it is bound.
	contradicting := t.selectExclusions(func(e exclusion) bool {
		return e.saved.has(t.selfIndex) && (!local.isBound() || e.saved != local.inSync)
	})
	return required, local.saved == 0 && contradicting == 0
}
