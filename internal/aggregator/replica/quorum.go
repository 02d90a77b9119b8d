package replica

import "math/bits"

// This file holds the rules by which replicas form a quorum, and by which one recovers from a quorum. They are pure
// functions, which TestQuorumRecoveryIsSafeInEveryInterleaving searches.
//
// Invariant Q1: where a replica may recover without some peer, two reports count together only if each names the
// incarnation of the other. By R1, its sender had then answered no later incarnation of the other. So every member of a
// quorum cast its vote before it helped any other member to recover, and passes the vote on when it does. Otherwise
// the peer that a recovery skipped could add a lost vote to one that was cast after the recovery.

// memberSet is a bit set over shard.members.
type memberSet uint64

func (s memberSet) has(index int) bool { return s>>index&1 != 0 }

func (s memberSet) includes(other memberSet) bool { return other&^s == 0 }

func (s memberSet) countMembers() int { return bits.OnesCount64(uint64(s)) }

func (s memberSet) hasMajorityOf(set memberSet) bool {
	return 2*(s&set).countMembers() > set.countMembers()
}

// quorumTable is what one replica knows of a shard's quorums.
type quorumTable struct {
	// current and next are equal unless the shard is moving.
	current, next memberSet
	// unconfirmed has, for each member, the members whose reported incarnation its own report does not name. It is nil
	// for a shard that uses exclusion.
	unconfirmed []memberSet
}

func (t *quorumTable) isMoving() bool { return t.current != t.next }

// hasQuorumRecovery reports whether Q1 applies, in place of exclusion.
func (t *quorumTable) hasQuorumRecovery() bool { return t.unconfirmed != nil }

// hasMajorities needs both while the shard moves, so that set intersects the quorums before and after the move.
func (t *quorumTable) hasMajorities(set memberSet) bool {
	return set.hasMajorityOf(t.current) && set.hasMajorityOf(t.next)
}

// findUnconfirmed returns a member of set and the others in set whose incarnations it does not name, or empty sets.
func (t *quorumTable) findUnconfirmed(set memberSet) (member, others memberSet) {
	for index, unconfirmed := range t.unconfirmed {
		if set.has(index) && set&unconfirmed != 0 {
			return 1 << index, set & unconfirmed
		}
	}
	return 0, 0
}

// isQuorum reports whether some subset of set has the majorities and satisfies Q1.
func (t *quorumTable) isQuorum(set memberSet) bool {
	if !t.hasMajorities(set) {
		return false
	}
	member, others := t.findUnconfirmed(set)
	return member == 0 || t.isQuorum(set&^member) || t.isQuorum(set&^others)
}

// areConcurrent reports whether the reported incarnations of set all ran at one time, before any of the reports.
//
// The fault model bounds the lost disks at one time. Without this check, a recovery could collect the reports of a
// majority of empty disks, each of which was refilled before the next one was lost.
func (t *quorumTable) areConcurrent(set memberSet) bool {
	member, _ := t.findUnconfirmed(set)
	return member == 0
}

// canBeInSync reports whether set may be an in-sync set. It must intersect every quorum. None of its members may be
// leaving, because one that left while committed could recover an old disk, under the old catalog, to an outdated
// state.
func (t *quorumTable) canBeInSync(set memberSet) bool {
	return !t.hasQuorumRecovery() && (t.current & t.next).includes(set) && t.hasMajorities(set)
}
