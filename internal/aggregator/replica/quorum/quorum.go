// Package quorum holds the rules by which replicas form a quorum, and by which one recovers from a quorum. They are
// pure functions, which TestQuorumRecoveryIsSafeInEveryInterleaving searches.
//
// Invariant Q1: where a replica may recover without some peer, two reports count together only if each names the
// incarnation of the other. By R1, its sender had then answered no later incarnation of the other. So every member of a
// quorum cast its vote before it helped any other member to recover, and passes the vote on when it does. Otherwise
// the peer that a recovery skipped could add a lost vote to one that was cast after the recovery.
package quorum

import "math/bits"

// Set is a bit set over a shard's members.
type Set uint64

func (s Set) Has(index int) bool { return s>>index&1 != 0 }

func (s Set) Includes(other Set) bool { return other&^s == 0 }

func (s Set) CountMembers() int { return bits.OnesCount64(uint64(s)) }

func (s Set) HasMajorityOf(set Set) bool {
	return 2*(s&set).CountMembers() > set.CountMembers()
}

// Table is what one replica knows of a shard's quorums.
type Table struct {
	// Current and next are equal unless the shard is moving.
	Current, Next Set
	// Unconfirmed has, for each member, the members whose reported incarnation its own report does not name. It is nil
	// for a shard that uses exclusion.
	Unconfirmed []Set
}

func (t *Table) IsMoving() bool { return t.Current != t.Next }

// HasQuorumRecovery reports whether Q1 applies, in place of exclusion.
func (t *Table) HasQuorumRecovery() bool { return t.Unconfirmed != nil }

// hasMajorities needs both while the shard moves, so that set intersects the quorums before and after the move.
func (t *Table) hasMajorities(set Set) bool {
	return set.HasMajorityOf(t.Current) && set.HasMajorityOf(t.Next)
}

// findUnconfirmed returns a member of set and the others in set whose incarnations it does not name, or empty sets.
func (t *Table) findUnconfirmed(set Set) (member, others Set) {
	for index, unconfirmed := range t.Unconfirmed {
		if set.Has(index) && set&unconfirmed != 0 {
			return 1 << index, set & unconfirmed
		}
	}
	return 0, 0
}

// IsQuorum reports whether some subset of set has the majorities and satisfies Q1.
func (t *Table) IsQuorum(set Set) bool {
	if !t.hasMajorities(set) {
		return false
	}
	member, others := t.findUnconfirmed(set)
	return member == 0 || t.IsQuorum(set&^member) || t.IsQuorum(set&^others)
}

// AreConcurrent reports whether the reported incarnations of set all ran at one time, before any of the reports.
//
// The fault model bounds the lost disks at one time. Without this check, a recovery could collect the reports of a
// majority of empty disks, each of which was refilled before the next one was lost.
func (t *Table) AreConcurrent(set Set) bool {
	member, _ := t.findUnconfirmed(set)
	return member == 0
}

// CanBeInSync reports whether set may be an in-sync set. It must intersect every quorum. None of its members may be
// leaving, because one that left while committed could recover an old disk, under the old catalog, to an outdated
// state.
func (t *Table) CanBeInSync(set Set) bool {
	return !t.HasQuorumRecovery() && (t.Current & t.Next).Includes(set) && t.hasMajorities(set)
}
