package control

import (
	"slices"
	"time"
)

const (
	// maxBackoff bounds the random delay after which a preempted proposer starts again.
	maxBackoff = 400 * time.Millisecond
	// roundTimeout is how long a node defers to a peer that has started a round, which takes two round trips.
	roundTimeout = time.Second
	// maintenanceStagger separates the voters' first attempts at the same maintenance.
	maintenanceStagger = 50 * time.Millisecond
)

// round is this node's attempt to choose the successor of its record.
type round struct {
	ballot Ballot // Zero without an attempt in progress.
	// retryAt is the earliest start of a round for a request, and maintenanceAt of one without a request.
	retryAt, maintenanceAt time.Duration
	// seenPromise is the last promise to which this node has deferred.
	seenPromise Ballot
}

// advanceRound is the proposer.
//
// Invariant K1: a record has one successor. A proposal is chosen when a quorum has accepted it under its own ballot.
// Every later proposer has joined the votes of a quorum that promised its ballot. By K3 the quorums share a voter, and
// by K2 that voter has not forgotten. So the later proposer holds the chosen proposal, and proposes it again.
func (n *Node[V]) advanceRound() {
	if n.round.ballot != n.state.Promised && n.round.ballot != (Ballot{}) {
		n.abandonRound()
	}
	if n.round.ballot == (Ballot{}) && (!n.isRoundDue() || !n.startRound()) {
		return
	}
	ballot := n.round.ballot
	hasPromised := func(p *peer) bool { return p.report.Promised == ballot && n.state.includes(p.report.Vote) }
	if n.state.Accepted != ballot && n.hasVotes(hasPromised) {
		n.propose()
	}
	hasAccepted := func(p *peer) bool { return p.report.Accepted == ballot && p.report.Promised == ballot }
	if n.state.Accepted == ballot && n.hasVotes(hasAccepted) {
		value, _ := n.findValue(n.state.Proposal.Version)
		if n.installRecord(n.state.Proposal, value) != nil {
			n.abandonRound()
		}
	}
}

// isRoundDue reports whether a request or the maintenance needs a round now. The maintenance is to update the excluded
// members, and to finish a proposal whose proposer has stopped, which would otherwise commit at some later edit.
func (n *Node[V]) isRoundDue() bool {
	_, needsExclusion := n.planExclusion()
	if n.round.seenPromise != n.state.Promised {
		n.round.seenPromise = n.state.Promised
		n.postponeMaintenance(roundTimeout)
		n.round.retryAt = n.GetTime() + roundTimeout + n.drawBackoff() // The round's record ends the wait.
	} else if !needsExclusion && !n.state.hasProposal() {
		n.postponeMaintenance(0)
	}
	now := n.GetTime()
	isMaintenanceDue := (needsExclusion || n.state.hasProposal()) && now >= n.round.maintenanceAt
	hasRequest := slices.ContainsFunc(n.requests, func(r *request[V]) bool { return !r.isCommitted })
	return (hasRequest || isMaintenanceDue) && now >= n.round.retryAt && n.hasQuorum(n.isResponsive)
}

// postponeMaintenance scales delay by the ballot's number, so that competing rounds end on a link of any latency.
func (n *Node[V]) postponeMaintenance(delay time.Duration) {
	const maxScale = 8
	delay *= time.Duration(min(n.state.Promised.Number, maxScale))
	delay += maintenanceStagger * time.Duration(slices.Index(n.value.ListMembers(), n.ID))
	n.round.maintenanceAt = max(n.round.maintenanceAt, n.GetTime()+delay)
}

func (n *Node[V]) startRound() bool {
	vote := n.state.Vote
	vote.Promised = Ballot{vote.Promised.Number + 1, n.GetRandom()}
	if !n.saveVote(vote) {
		n.abandonRound()
		return false
	}
	n.round.ballot = vote.Promised
	for _, r := range n.requests {
		r.ballot = vote.Promised
	}
	return true
}

func (n *Node[V]) abandonRound() {
	n.round.ballot, n.round.retryAt = Ballot{}, n.GetTime()+n.drawBackoff()
}

func (n *Node[V]) drawBackoff() time.Duration {
	return time.Duration(n.GetRandom() % uint64(maxBackoff))
}

// propose follows a quorum's promise. If no member of it has accepted a proposal, then the record had no successor when
// the round started, and this node is free to choose one. It always does, so that each round leaves the votes empty.
func (n *Node[V]) propose() {
	vote := n.state.Vote
	if !vote.hasProposal() {
		vote.Proposal = n.selectProposal()
	}
	vote.Accepted = n.round.ballot
	if !n.saveVote(vote) {
		n.abandonRound()
	}
}

// selectProposal confirms the requests that change nothing, and returns the oldest change, or else the exclusion.
func (n *Node[V]) selectProposal() Record {
	for _, r := range n.requests {
		r.isCommitted = r.isCommitted || !r.isChange() && r.ballot == n.round.ballot
	}
	for _, r := range n.requests {
		if r.isChange() && !r.isCommitted {
			n.received = r.value
			return BuildFirstRecord(r.value)
		}
	}
	next, isNeeded := n.planExclusion()
	if !isNeeded {
		next.Excluded = n.state.Record.Excluded
	}
	return next
}
