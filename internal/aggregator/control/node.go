package control

import "time"

// TickInterval is how often the owner calls Node.Advance while nothing else happens.
const TickInterval = 25 * time.Millisecond

// Host is a node's disk and network. A disk method returns after the fsync. A message may be lost.
type Host[V any] interface {
	// SaveValue replaces the installed value, and puts it into force.
	SaveValue(value V) error
	// SaveState replaces the saved state. proposed is the value of state.Proposal, or zero if that is the installed one.
	SaveState(state State, proposed V) error
	// SendReport leads to HandleReport at the node nodeID, and SendProposal to HandleProposal.
	SendReport(nodeID string, report Report)
	SendProposal(nodeID string, proposed V)
}

// State is what a node saves beside its value.
type State struct {
	Record Record `json:"record"`
	Vote
	// AreMembersUpgraded means that every member has been seen with Report.KeepsInSyncMajority.
	AreMembersUpgraded bool `json:"members_upgraded,omitempty"`
}

func (n *Node[V]) buildState(record Record, vote Vote) State {
	return State{record, vote, n.state.AreMembersUpgraded}
}

// Config holds a Node's identity and environment.
type Config[V any] struct {
	ID   string
	Host Host[V]
	// GetTime reads a monotonic clock. Only timeouts depend on it.
	GetTime func() time.Duration
	// GetRandom returns a number that no node has used, and not 0.
	GetRandom func() uint64
}

// Node is one aggregator's protocol state. Its owner serializes all calls, and calls Advance after each batch of them.
type Node[V Value[V]] struct {
	Config[V]
	value V
	state State
	// proposed is the value of state.Proposal, and received the last one that a peer has sent. Each may be zero.
	proposed, received V

	peers []*peer
	// incarnation identifies this process.
	incarnation uint64
	reportCount uint64
	// isRecovered means that the node is ready under every later record (K2).
	isRecovered bool
	// isRecordRecovered means that hasMergedHalf or hasMergedWitnesses has held under the present record.
	isRecordRecovered bool
	// witnessIDs is set by Stop.
	witnessIDs []string
	// sentReport is the report that every peer has been sent.
	sentReport     Report
	nextRotationAt time.Duration

	requests []*request[V]
	round    round
}

// NewNode returns a node that recovers from its peers before it votes. state and proposed are the last arguments of
// Host.SaveState, or zero. They are ignored if they belong to another value.
func NewNode[V Value[V]](config Config[V], value V, state State, proposed V) *Node[V] {
	n := &Node[V]{Config: config, incarnation: config.GetRandom()}
	n.state.AreMembersUpgraded = state.AreMembersUpgraded
	n.setRecord(BuildFirstRecord(value), value)
	if state.Record.Version == value.GetVersion() {
		n.state, n.proposed = state, proposed
	}
	return n
}

// Advance takes every step that the node's state and the time allow, and sends the result.
func (n *Node[V]) Advance() {
	n.learnUpgrades()
	n.learnRecords()
	n.joinVotes()
	n.finishRequests()
	n.advanceRound()
	n.finishRequests()
	n.sendProposals()
	n.sendReports()
}

// Status describes a node's part in the register.
type Status struct {
	// IsReady means that the node has recovered its votes.
	IsReady bool
	// IsRecovered means that the node's record is as late as any that was chosen before its start.
	IsRecovered bool
	IsExcluded  bool
	// HasQuorum means that a request at this node can be expected to commit.
	HasQuorum bool
	// IsChangingMembers means that the node has accepted a value with other members, and has not installed a successor.
	// The new members may already have committed further values without it.
	IsChangingMembers bool
	// SilentIDs lists the voters that have not reported recently.
	SilentIDs []string
	// ExcludedIDs is Record.Excluded.
	ExcludedIDs []string
}

// GetStatus returns the node's Status.
func (n *Node[V]) GetStatus() Status {
	status := Status{
		IsReady: n.isReady(), IsRecovered: n.isRecovered, IsExcluded: n.isExcluded(n.ID),
		HasQuorum: n.hasQuorum(n.isResponsive), ExcludedIDs: n.state.Record.Excluded,
		IsChangingMembers: ChangesMembers(n.value, n.proposed),
	}
	for _, p := range n.peers {
		if n.isVoter(p.id) && !n.isResponsive(p) {
			status.SilentIDs = append(status.SilentIDs, p.id)
		}
	}
	return status
}
