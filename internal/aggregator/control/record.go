package control

import (
	"cmp"
	"slices"
)

// Value is the content of the register. It is immutable.
type Value[V any] interface {
	comparable
	GetVersion() Version
	// ListNodes returns the ids of all nodes that hold the register, and ListMembers those that vote.
	ListNodes() []string
	ListMembers() []string
	// ListExcluded returns the nodes whose exclusion continues under this value. GetVersion depends on them.
	ListExcluded() []string
	// NeedsInSyncMajority reports whether K8 applies.
	NeedsInSyncMajority() bool
	// CheckSuccessor returns an error unless next has every signed edit of this value.
	CheckSuccessor(next V) error
}

// ChangesMembers reports whether proposed, which may be zero, has other members than value.
func ChangesMembers[V Value[V]](value, proposed V) bool {
	var none V
	return proposed != none && !slices.Equal(value.ListMembers(), proposed.ListMembers())
}

// Version identifies a value. Each commit raises it.
type Version struct {
	HeaderRevision uint64 `json:"header_revision"`
	Revision       uint64 `json:"revision"`
	Hash           string `json:"hash"`
}

// Compare orders versions. HeaderRevision is signed, and comes first since a total loss can reuse a revision. Hash
// makes the nodes converge where it has.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.HeaderRevision, other.HeaderRevision), cmp.Compare(v.Revision, other.Revision),
		cmp.Compare(v.Hash, other.Hash))
}

// Record is one committed state of the register.
//
// Invariant K3: a quorum is a majority of all members, none of them excluded, so any two quorums of a record intersect.
// A value determines its first record. So a node that gets the bare value, as from its bundle, votes in the same
// instance as the nodes that committed it.
type Record struct {
	Version Version `json:"version"`
	// Sequence counts the changes of Excluded under Version.
	Sequence uint64 `json:"sequence,omitempty"`
	// Excluded lists silent members. Among fewer than five, they do not vote on the successor, so a restarted node need
	// not wait for them. Of more, see K8.
	Excluded []string `json:"excluded,omitempty"`
}

// BuildFirstRecord returns the record with which value is installed.
func BuildFirstRecord[V Value[V]](value V) Record {
	record, memberIDs := Record{Version: value.GetVersion()}, value.ListMembers()
	for _, id := range memberIDs {
		if slices.Contains(value.ListExcluded(), id) && 2*(len(record.Excluded)+1) < len(memberIDs) {
			record.Excluded = append(record.Excluded, id)
		}
	}
	return record
}

// Compare orders records as they were committed.
func (r Record) Compare(other Record) int {
	return cmp.Or(r.Version.Compare(other.Version), cmp.Compare(r.Sequence, other.Sequence))
}

func (n *Node[V]) isVoter(id string) bool {
	return slices.Contains(n.value.ListMembers(), id) && !n.isExcluded(id)
}

// isExcluded reports whether the member id has lost its vote.
func (n *Node[V]) isExcluded(id string) bool {
	return slices.Contains(n.state.Record.Excluded, id) && !n.hasQuorumRecovery()
}

func (n *Node[V]) isMajority(count int) bool { return 2*count > len(n.value.ListMembers()) }

// hasQuorum reports whether this node and the peers for which hasVoted is true are a quorum. Only a ready voter under
// the same record counts.
func (n *Node[V]) hasQuorum(hasVoted func(*peer) bool) bool {
	return n.isVoter(n.ID) && n.isReady() && n.isQuorum(n.listVoters(hasVoted))
}

func (n *Node[V]) listVoters(hasVoted func(*peer) bool) []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		return !n.isVoter(p.id) || !p.report.IsReady || !n.sharesRecord(p) || !hasVoted(p)
	})
}

func (n *Node[V]) sharesRecord(p *peer) bool { return p.report.Record.Compare(n.state.Record) == 0 }

// planExclusion returns the successor that excludes exactly the silent members, and whether one is needed and possible.
func (n *Node[V]) planExclusion() (Record, bool) {
	current := n.state.Record
	next := Record{Version: current.Version, Sequence: current.Sequence + 1}
	for _, p := range n.peers {
		isSilent := n.GetTime() >= n.getAliveTime(p)+exclusionTimeout ||
			slices.Contains(current.Excluded, p.id) && !n.isResponsive(p)
		if isSilent && slices.Contains(n.value.ListMembers(), p.id) {
			next.Excluded = append(next.Excluded, p.id)
		}
	}
	voterCount := len(n.value.ListMembers()) - len(next.Excluded)
	return next, !slices.Equal(next.Excluded, current.Excluded) && n.isMajority(voterCount)
}
