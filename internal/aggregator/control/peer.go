package control

import (
	"slices"
	"time"
)

const (
	// responseTimeout is how long a peer counts as responsive after its last report.
	responseTimeout = time.Second
	// exclusionTimeout is how long a member is silent before the others exclude it.
	exclusionTimeout = 2 * time.Second
)

// Report is a node's whole protocol state. Its State is fsynced.
type Report struct {
	State
	IsReady bool `json:"ready,omitempty"`
	// Index orders the reports of one Incarnation.
	Incarnation uint64 `json:"incarnation"`
	Index       uint64 `json:"index"`
	// EchoedNonce is the Nonce of the receiver's last report. It proves that this report is the later one.
	Nonce       uint64 `json:"nonce"`
	EchoedNonce uint64 `json:"echoed_nonce,omitempty"`
	// Incarnations has those that the sender has confirmed, ascending. It is empty without a vote to which K6 applies.
	Incarnations []uint64 `json:"incarnations,omitempty"`
	// NeedsReply asks for a report, which a receiver that finds the sender settled would not send by itself.
	NeedsReply bool `json:"needs_reply,omitempty"`
	// KeepsInSyncMajority is false in the reports of a release that lacks K8.
	KeepsInSyncMajority bool `json:"keeps_in_sync_majority,omitempty"`
	// WitnessIDs is set only in the final report of a ready voter, and becomes Stop.WitnessIDs.
	WitnessIDs []string `json:"witness_ids,omitempty"`
	// AttestedStop is that of the receiver's previous incarnation, if the sender is a witness of it (K7).
	AttestedStop Stop `json:"attested_stop,omitzero"`
}

// peer is what this node knows of another.
type peer struct {
	id      string
	report  Report
	heardAt time.Duration
	// presumedAt is when the peer was last settled; see heartbeat.go.
	presumedAt  time.Duration
	isNeighbour bool
	// isMerged means that this node holds all that the peer held at some time after this node drew a nonce.
	isMerged bool
	nonce    uint64
	// predecessor is the final report of the incarnation directly before that of report, or zero.
	predecessor Report

	reportSentAt time.Duration
	isReportDue  bool
	// sentProposal is the last value that the peer was sent, and proposalDueAt the time to repeat that.
	sentProposal  Version
	proposalDueAt time.Duration
}

func (n *Node[V]) loadPeers() {
	var peers []*peer
	ids := n.value.ListNodes()
	for _, id := range ids {
		if p := n.getPeer(id); p != nil {
			peers = append(peers, p)
		} else if id != n.ID {
			peers = append(peers, &peer{id: id, heardAt: n.GetTime(), isReportDue: true, nonce: n.GetRandom()})
		}
	}
	n.peers = peers
	for _, p := range peers {
		p.isNeighbour = areNeighbours(slices.Index(ids, p.id), slices.Index(ids, n.ID), len(ids))
	}
}

func (n *Node[V]) getPeer(id string) *peer {
	if index := slices.IndexFunc(n.peers, func(p *peer) bool { return p.id == id }); index >= 0 {
		return n.peers[index]
	}
	return nil
}

func (n *Node[V]) isResponsive(p *peer) bool {
	return p.report.Incarnation != 0 && n.GetTime() < n.getAliveTime(p)+responseTimeout
}

// HandleReport records the report of the node nodeID. If it shows an older Version, the owner sends that node the
// installed value, for its InstallValue.
func (n *Node[V]) HandleReport(nodeID string, report Report) {
	p := n.getPeer(nodeID)
	if p == nil || report.Incarnation == p.report.Incarnation && report.Index <= p.report.Index {
		return
	}
	if n.isPresumedLate(p, report) {
		p.isReportDue = true
		return
	}
	if report.Incarnation != p.report.Incarnation {
		p.recordPredecessor()
	}
	if report.Incarnation != p.report.Incarnation && !report.IsReady && !n.isReady() {
		n.restartRecovery()
	}
	if report.Incarnation != p.report.Incarnation && p.report.Incarnation != 0 {
		n.renewNonce(p) // K6.
	}
	hasNewValue := report.Record.Version != p.report.Record.Version && report.Record.Version != n.state.Record.Version
	p.isReportDue = p.isReportDue || report.Nonce != p.report.Nonce || hasNewValue
	p.report, p.heardAt = report, n.GetTime()
	p.isReportDue = p.isReportDue || report.NeedsReply && n.isSettled(p)
}

// isPresumedLate reports whether report is probably from a process before the one that has just answered. Each such
// report would otherwise count as two restarts, whose reports are late in turn at the next one. To drop a report is
// always safe, and a later process echoes the nonce in its reply.
func (n *Node[V]) isPresumedLate(p *peer, report Report) bool {
	return report.Incarnation != p.report.Incarnation && report.EchoedNonce != 0 && report.EchoedNonce != p.nonce &&
		p.isConfirmed() && n.GetTime() < p.heardAt+responseTimeout
}

func (n *Node[V]) renewNonce(p *peer) { p.nonce, p.isReportDue = n.GetRandom(), true }

// HandleContact notes that messages pass between this node and nodeID, so that a recovery need not wait for its timer.
func (n *Node[V]) HandleContact(nodeID string) {
	if p := n.getPeer(nodeID); p != nil && !p.isMerged && !p.isConfirmed() {
		p.isReportDue = true
	}
}

// sendReports sends each change at once, and repeats the report in case it was lost.
func (n *Node[V]) sendReports() {
	n.reportCount++
	now, previous := n.GetTime(), n.sentReport
	report := Report{
		State: n.state, IsReady: n.isReady(), Incarnation: n.incarnation, Index: n.reportCount,
		Incarnations: n.listIncarnations(), WitnessIDs: n.witnessIDs, KeepsInSyncMajority: true,
	}
	hasChanged := report.IsReady != previous.IsReady || !slices.Equal(report.Incarnations, previous.Incarnations) ||
		report.Record.Compare(previous.Record) != 0 || !previous.includes(report.Vote)
	n.sentReport = report
	n.scheduleHeartbeats(now)
	for _, p := range n.peers {
		if hasChanged || p.isReportDue {
			report.Nonce, report.NeedsReply = p.nonce, !p.isNeighbour && !n.isSettled(p)
			report.EchoedNonce, p.isReportDue, p.reportSentAt = p.report.Nonce, false, now
			report.AttestedStop = n.attestStop(p)
			n.Host.SendReport(p.id, report)
		}
	}
}
