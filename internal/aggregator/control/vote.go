package control

import (
	"cmp"
	"time"
)

// proposalRetransmitInterval is longer than heartbeatInterval, because a value can be large.
const proposalRetransmitInterval = time.Second

// Ballot identifies one round. ID is random, so not even a node on an empty disk uses a ballot twice.
type Ballot struct {
	Number uint64 `json:"number"`
	ID     uint64 `json:"id"`
}

func (b Ballot) isBefore(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Number, other.Number), cmp.Compare(b.ID, other.ID)) < 0
}

// Vote is a node's part in the choice of its record's successor. It counts for Proposal only while Accepted equals
// Promised. Under a higher promise, Proposal only tells the next proposer what may have been chosen.
type Vote struct {
	Promised Ballot `json:"promised,omitzero"`
	Accepted Ballot `json:"accepted,omitzero"`
	Proposal Record `json:"proposal,omitzero"`
}

func (v Vote) hasProposal() bool { return v.Accepted != Ballot{} }

func (v Vote) includes(other Vote) bool {
	return !v.Promised.isBefore(other.Promised) && !v.Accepted.isBefore(other.Accepted)
}

// joinVotes raises a voter's vote to those of its peers. It accepts a proposal only with its value, so every quorum
// that has chosen a value can also install it.
func (n *Node[V]) joinVotes() {
	vote := n.state.Vote
	for _, p := range n.peers {
		if !n.sharesRecord(p) {
			continue
		}
		if vote.Promised.isBefore(p.report.Promised) {
			vote.Promised = p.report.Promised
		}
		if _, isHeld := n.findValue(p.report.Proposal.Version); isHeld && vote.Accepted.isBefore(p.report.Accepted) {
			vote.Accepted, vote.Proposal = p.report.Accepted, p.report.Proposal
		}
	}
	if n.isVoter(n.ID) && !n.state.includes(vote) {
		n.saveVote(vote)
	}
	for _, p := range n.peers {
		isHeld := p.report.Record.Compare(n.state.Record) < 0 || n.sharesRecord(p) && n.hasJoinedVote(p)
		p.isMerged = p.isMerged || isHeld && p.isConfirmed()
	}
	n.isRecordRecovered = n.isRecordRecovered || !n.isRecovered && (n.hasMergedHalf() || n.hasMergedWitnesses())
	n.isRecovered = n.isRecovered || n.isReady() && !n.state.hasProposal()
}

func (n *Node[V]) hasJoinedVote(p *peer) bool {
	return n.state.includes(p.report.Vote) || !n.isVoter(n.ID) && !p.report.hasProposal()
}

// saveVote reports whether vote is fsynced. After a failure the node keeps its earlier vote.
func (n *Node[V]) saveVote(vote Vote) bool {
	var proposed V
	if vote.Proposal.Version != n.state.Record.Version {
		proposed, _ = n.findValue(vote.Proposal.Version)
	}
	state := n.buildState(n.state.Record, vote)
	if n.Host.SaveState(state, proposed) != nil {
		return false
	}
	n.state, n.proposed = state, proposed
	return true
}

// isReady reports whether the node's vote counts.
//
// Invariant K2: a ready node holds every vote that an earlier incarnation of it cast under its record. A disk can be
// old without looking it, so it proves nothing. But each vote was first saved by its proposer, which is a voter, and
// this node has since merged the state of every voter, or of a ready half (K6). Under K6 it is also enough if each
// quorum has more merged voters than can have lost data, as with all but one of an even number. If none of them had a
// proposal, the record had no successor when this process started, so no earlier incarnation can have voted under a
// later record (isRecovered). After a clean stop, its witnesses hold the votes too (K7).
func (n *Node[V]) isReady() bool {
	if n.isRecovered || n.isRecordRecovered {
		return true
	}
	var awaited []*peer
	for _, p := range n.peers {
		if !p.isMerged && n.isVoter(p.id) {
			awaited = append(awaited, p)
		}
	}
	maxLostCount := (len(n.value.ListMembers()) - 1) / 2
	return len(awaited) == 0 ||
		n.canRecoverFrom(func(ids []string) bool { return len(ids)/2+1-countListed(awaited, ids) > maxLostCount })
}

// restartRecovery asks every peer again, because one is recovering too. That one may be a proposer that has lost its
// disk, after its round had reached a peer that this node has already merged.
func (n *Node[V]) restartRecovery() {
	for _, p := range n.peers {
		n.renewNonce(p)
		p.isMerged = false
	}
}

// HandleProposal takes a value that a peer's report proposes, or soon will.
func (n *Node[V]) HandleProposal(proposed V) { n.received = proposed }

// sendProposals sends the proposed value to the voters that lack it. Normally only its proposer does. The others serve
// a later proposer, and a node that recovers.
func (n *Node[V]) sendProposals() {
	var none V
	if n.proposed == none {
		return
	}
	version, now := n.proposed.GetVersion(), n.GetTime()
	for _, p := range n.peers {
		isLacking := n.sharesRecord(p) && p.report.Accepted.isBefore(n.state.Accepted) && p.report.Proposal.Version != version
		isSender := n.round.ballot == n.state.Accepted || n.state.Accepted != n.state.Promised || !p.report.IsReady
		if n.isVoter(p.id) && isLacking && isSender && (p.sentProposal != version || now >= p.proposalDueAt) {
			p.sentProposal, p.proposalDueAt = version, now+proposalRetransmitInterval
			n.Host.SendProposal(p.id, n.proposed)
		}
	}
}
