// Package exclusion holds the rules by which the other replicas exclude a silent one, so that one of them can restart
// and recover without it. The rules are pure functions, which TestExclusionIsSafeInEveryInterleaving searches.
//
// Invariant E1: a bound replica votes only for what a quorum inside its in-sync set holds.
// Invariant E2: while a replica is in phase COMMITTED, or has the set saved on a disk that has lost nothing, it holds
// what any member voted for before it prepared, and every ready member is bound to the same set.
//
// Every quorum includes a member of the set, so by E1 and E2 no decision depends on an excluded replica's disk.
package exclusion

import (
	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/wire"
)

// State is one replica's state in the exclusion protocol of one shard. Its phases resemble two-phase commit:
//
//	NONE, PROPOSED   the replica votes freely; PROPOSED only tells the peers which set it would prepare
//	PREPARED         it is bound to inSync (E1)
//	COMMITTED        it has seen the whole set prepared and has merged their states, so E2 holds
//	CANCELLING       it is still bound, until no member relies on that
//
// There is no term number, because an old disk would roll it back.
type State struct {
	Phase  wire.Exclusion_Phase
	InSync quorum.Set // Empty in phase NONE.
	// Saved is the in-sync set that may be on the disk. It is set before the write, and cleared after the erasure.
	Saved quorum.Set
}

// IsActive reports whether the replica relies on the other members' exclusions, or may come to without another probe.
func (e State) IsActive() bool {
	return e.Phase == wire.Exclusion_PREPARED || e.Phase == wire.Exclusion_COMMITTED
}

// IsBound reports whether E1 applies to the replica.
func (e State) IsBound() bool { return e.IsActive() || e.Phase == wire.Exclusion_CANCELLING }

func (e State) hasOtherSetSaved() bool { return e.Saved != 0 && e.Saved != e.InSync }

// SelectCounted returns the members of set that the replica may count toward a vote.
func (e State) SelectCounted(set quorum.Set) quorum.Set {
	if e.IsBound() {
		return set & e.InSync
	}
	return set
}

// GetStateAfterDamage returns the exclusion of a replica that has lost data while running. It no longer holds what E2
// says, so it leaves COMMITTED. It stays bound, because its peers rely on E1.
func (e State) GetStateAfterDamage() State {
	if e.Phase == wire.Exclusion_COMMITTED {
		e.Phase = wire.Exclusion_PREPARED
	}
	return e
}

// Tracker is what one replica knows of a shard's exclusions.
type Tracker struct {
	SelfIndex int
	// Exclusions is indexed by member. It is zero for a peer that has not reported to this incarnation.
	Exclusions []State
}

// Inputs is all else that a transition depends on. Safety depends only on Fresh, Lost and IsMerged.
type Inputs struct {
	// Candidate is the quorum that remains without the silent members, or empty if no exclusion is called for.
	Candidate quorum.Set
	// Needed holds the members that an in-sync set must include to be kept.
	Needed quorum.Set
	// Fresh holds this replica, and the peers that have answered a probe sent after its last change of phase.
	Fresh quorum.Set
	// Lost holds the members that never run again.
	Lost quorum.Set
	// IsMerged means that, for each store, this replica has been level with the fresh, ready entries of the whole set.
	IsMerged bool
}

func (t Tracker) GetLocal() State { return t.Exclusions[t.SelfIndex] }

func (t Tracker) SelectExclusions(predicate func(State) bool) (set quorum.Set) {
	for index, e := range t.Exclusions {
		if predicate(e) {
			set |= 1 << index
		}
	}
	return set
}

// IsSetPrepared reports whether the whole set was active after this replica prepared.
//
// Committing and cancelling each change the local phase first and read the others' afterward. So of two replicas that
// try the one and the other concurrently, at least one sees the other and waits.
func (t Tracker) IsSetPrepared(fresh quorum.Set) bool {
	inSync := t.GetLocal().InSync
	active := t.SelectExclusions(func(e State) bool { return e.IsActive() && e.InSync == inSync })
	return (active & fresh).Includes(inSync)
}

// FindCommittedSet returns the in-sync set of a committed peer that counts on this replica, or the empty set.
func (t Tracker) FindCommittedSet() quorum.Set {
	for index, e := range t.Exclusions {
		if index != t.SelfIndex && e.Phase == wire.Exclusion_COMMITTED && e.InSync.Includes(1<<index|1<<t.SelfIndex) {
			return e.InSync
		}
	}
	return 0
}

// ComputeNext returns the local exclusion after at most one transition.
func (t Tracker) ComputeNext(inputs Inputs) State {
	next := t.GetLocal()
	switch {
	case !next.IsBound():
		next.Phase, next.InSync = t.chooseExclusion(inputs.Candidate)
	case next.IsActive() && !next.InSync.Includes(inputs.Needed):
		next.Phase = wire.Exclusion_CANCELLING
	case next.IsActive():
		if t.IsSetPrepared(inputs.Fresh) && inputs.IsMerged && !next.hasOtherSetSaved() {
			next.Phase, next.Saved = wire.Exclusion_COMMITTED, next.InSync
		}
	case inputs.Candidate == next.InSync:
		next.Phase = wire.Exclusion_PREPARED
	case t.canFinishCancelling(inputs):
		next.Phase, next.InSync = wire.Exclusion_NONE, 0
	}
	return next
}

// chooseExclusion returns the phase and set of a replica that is not bound. To prepare is safe, but stops writes
// if another member dies, so a replica only proposes until the whole set agrees.
func (t Tracker) chooseExclusion(candidate quorum.Set) (wire.Exclusion_Phase, quorum.Set) {
	if committed := t.FindCommittedSet(); committed != 0 {
		return wire.Exclusion_PREPARED, committed // An earlier incarnation prepared this set.
	}
	if candidate == 0 {
		return wire.Exclusion_NONE, 0
	}
	agreeing := t.SelectExclusions(func(e State) bool { return e.InSync == candidate }) | 1<<t.SelfIndex
	if agreeing.Includes(candidate) {
		return wire.Exclusion_PREPARED, candidate
	}
	return wire.Exclusion_PROPOSED, candidate
}

// canFinishCancelling reports whether no member relies on this replica's being bound, now or after a restart. A member
// that has not answered a fresh probe may have committed since its last report, so it counts as relying.
func (t Tracker) canFinishCancelling(inputs Inputs) bool {
	inSync := t.GetLocal().InSync
	relying := t.SelectExclusions(func(e State) bool {
		return e.IsActive() && e.InSync == inSync || e.Saved == inSync
	})
	return (inputs.Fresh&^relying | inputs.Lost).Includes(inSync)
}

// ShouldEraseSaved reports whether the saved set is of no more use.
func (t Tracker) ShouldEraseSaved(needed quorum.Set) bool {
	local := t.GetLocal()
	if local.IsBound() {
		return !local.IsActive() || local.Saved != local.InSync
	}
	return !local.Saved.Includes(needed)
}

// SelectRecoverySources returns the members of required that this replica must merge from before it is ready.
// It returns false while readiness would break E2.
func (t Tracker) SelectRecoverySources(required quorum.Set) (quorum.Set, bool) {
	local := t.GetLocal()
	if local.IsActive() && !local.hasOtherSetSaved() {
		// One saved set proves nothing, because the disk may be old. But the set is a majority, so one of its disks is not.
		savers := t.SelectExclusions(func(e State) bool { return e.Saved == local.InSync })
		if t.FindCommittedSet() == local.InSync || savers.Includes(local.InSync) {
			return local.InSync, true
		}
	}
	// A ready replica's disk counts as intact, so it must not keep a set that nothing confirms. Nor may the replica vote
	// freely while a peer's disk says that it is bound.
	contradicting := t.SelectExclusions(func(e State) bool {
		return e.Saved.Has(t.SelfIndex) && (!local.IsBound() || e.Saved != local.InSync)
	})
	return required, local.Saved == 0 && contradicting == 0
}
