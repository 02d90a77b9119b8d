package cut

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
)

// maxTallyCount bounds the cuts whose confirmation a node remembers.
const maxTallyCount = 128

// shardView is what a node knows of one shard's replicas under its placement.
//
// Invariant V1: a cut is confirmed only after a quorum of counted replicas, all under one placement, has had it as its
// floor. That quorum shares a replica with each later one, or L2 applies.
type shardView struct {
	code       chain.ShardCode
	hasStores  bool
	replicaIDs []string
	quorums    quorum.Table
	// statuses is indexed like replicaIDs. Floor is nil for a replica that has not reported.
	statuses []ShardStatus
	tallies  []tally
	// hasChanged makes the next Flush visit the shard, which otherwise happens at a tick.
	hasChanged bool
}

type tally struct {
	id          ID
	holders     quorum.Set
	isConfirmed bool
}

// setPlacement discards the statuses and the incomplete tallies.
func (v *shardView) setPlacement(placed chain.Shard) {
	v.replicaIDs, v.hasChanged = placed.ListMembers(), true
	v.statuses = make([]ShardStatus, len(v.replicaIDs))
	v.quorums.Current = v.selectReplicas(func(i int) bool { return slices.Contains(placed.Replicas, v.replicaIDs[i]) })
	finalIDs := placed.GetFinalReplicas()
	v.quorums.Next = v.selectReplicas(func(i int) bool { return slices.Contains(finalIDs, v.replicaIDs[i]) })
	v.tallies = slices.DeleteFunc(v.tallies, func(t tally) bool { return !t.isConfirmed })
}

func (v *shardView) selectReplicas(predicate func(index int) bool) (set quorum.Set) {
	for index := range v.replicaIDs {
		if predicate(index) {
			set |= 1 << index
		}
	}
	return set
}

func (v *shardView) isQuorum(set quorum.Set) bool { return v.quorums.IsQuorum(set) }

// selectCovered returns the replicas whose last known floor stamp covers.
func (v *shardView) selectCovered(stamp *Stamp) quorum.Set {
	return v.selectReplicas(func(i int) bool { return v.statuses[i].Floor != nil && stamp.Covers(v.statuses[i].Floor.ID) })
}

// recordStatus takes a status that the replica at index has sent under this placement.
func (v *shardView) recordStatus(index int, status ShardStatus) {
	if status.isEqual(v.statuses[index]) {
		return
	}
	v.statuses[index], v.hasChanged = status, true
	v.recordConfirmation(getID(status.Confirmed))
	if status.IsCounted && status.Floor.isCut() {
		t := v.getTally(status.Floor.ID)
		t.holders |= 1 << index
		t.isConfirmed = t.isConfirmed || v.isQuorum(t.holders)
	}
}

// recordConfirmation takes another node's result of V1.
func (v *shardView) recordConfirmation(id ID) {
	if id != (ID{}) {
		v.getTally(id).isConfirmed = true
	}
}

func (v *shardView) findTally(id ID) *tally {
	for index := len(v.tallies) - 1; index >= 0; index-- {
		if v.tallies[index].id == id {
			return &v.tallies[index]
		}
	}
	return nil
}

func (v *shardView) getTally(id ID) *tally {
	if t := v.findTally(id); t != nil {
		return t
	}
	v.tallies = append(v.tallies[max(0, len(v.tallies)-maxTallyCount+1):], tally{id: id})
	return &v.tallies[len(v.tallies)-1]
}

func (v *shardView) isConfirmed(id ID) bool {
	t := v.findTally(id)
	return t != nil && t.isConfirmed ||
		slices.ContainsFunc(v.statuses, func(status ShardStatus) bool { return getID(status.Confirmed) == id })
}

// isSuccessor reports whether a node should leave current for the confirmed cut next. After many sealers, next may no
// longer list current, and the floors decide.
func (v *shardView) isSuccessor(next, current *Cut) bool {
	return !current.Covers(next.ID) && (next.Covers(current.ID) ||
		v.isQuorum(v.selectCovered(&next.Stamp)) && !v.isQuorum(v.selectCovered(&current.Stamp)))
}

// listRequiredIDs returns the ids that a cut must cover for every replica to follow it.
func (v *shardView) listRequiredIDs() []ID {
	ids := make([]ID, 0, 3*len(v.statuses))
	for _, status := range v.statuses {
		if status.Floor != nil {
			ids = append(ids, status.Floor.ID, getID(status.Confirmed))
		}
	}
	return ids
}

// listAwaitedIDs adds the requests. No cut waits to cover them, or a stream of them would prevent every cut.
func (v *shardView) listAwaitedIDs() []ID {
	ids := v.listRequiredIDs()
	for _, status := range v.statuses {
		ids = append(ids, status.Request)
	}
	return ids
}

func (s *Stamp) coversAll(ids []ID) bool {
	return !slices.ContainsFunc(ids, func(id ID) bool { return !s.Covers(id) })
}
