package control

import "slices"

// Invariant K7: a node recovers from the witnesses of a stop only if no process of it has voted since that stop. Such a
// process had to become ready first, and each way to do so shows it to one of these witnesses, which then attests
// nothing. This assumes that a vote chose each later record, which a forced one violates. See
// journal/decisions/witnessed-stop.md.

// Stop identifies the final report of a process.
type Stop struct {
	Incarnation uint64 `json:"incarnation"`
	// WitnessIDs lists the voters that were responsive then.
	WitnessIDs []string `json:"witness_ids"`
}

// Stop sends the final report. The owner calls no method of n afterward.
func (n *Node[V]) Stop() {
	for _, p := range n.peers {
		p.isReportDue = true
		if n.isVoter(n.ID) && n.isReady() && n.isVoter(p.id) && n.isResponsive(p) {
			n.witnessIDs = append(n.witnessIDs, p.id)
		}
	}
	n.sendReports()
}

// recordPredecessor precedes the first report of another incarnation of p. A final report without this node's nonce may
// have been delayed past the reports of a later process.
func (p *peer) recordPredecessor() {
	p.predecessor = Report{}
	if len(p.report.WitnessIDs) > 0 && p.isConfirmed() {
		p.predecessor = p.report
	}
}

// attestStop returns Report.AttestedStop for p. This node's vote then stands in for that of the stopped process.
func (n *Node[V]) attestStop(p *peer) Stop {
	final := p.predecessor
	if !slices.Contains(final.WitnessIDs, n.ID) || final.Record.Compare(n.state.Record) != 0 ||
		!n.state.includes(final.Vote) {
		return Stop{}
	}
	return Stop{final.Incarnation, final.WitnessIDs}
}

// hasMergedWitnesses reports whether this node holds the votes of enough ready witnesses of one stop for K7.
func (n *Node[V]) hasMergedWitnesses() bool {
	return slices.ContainsFunc(n.peers, func(first *peer) bool {
		stop := first.report.AttestedStop
		if len(stop.WitnessIDs) == 0 {
			return false
		}
		witnesses := n.listVoters(func(p *peer) bool {
			return p.report.AttestedStop.Incarnation == stop.Incarnation && p.isConfirmed() && n.hasJoinedVote(p)
		})
		// Among fewer than five, any other recovery needs every voter, so half is enough.
		isHalf := 2*(len(witnesses)+1) >= len(n.value.ListMembers())
		meetsEveryRecovery := n.isQuorum(witnesses) || isHalf && !n.hasQuorumRecovery()
		return meetsEveryRecovery && 2*len(witnesses) > len(stop.WitnessIDs)
	})
}
