package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// An edit of the catalog is acknowledged once a majority of the register's members has installed it. A shard's quorum
// need not intersect that majority, so a read barrier does not show that the catalog is current.
//
// Invariant B3: a confirmation succeeds only under a catalog with every edit that was acknowledged before its start.
// Half of the members, each recovered, have answered a later probe. One of them had installed the edit, and by B2 its
// answer counts only if this node has it too.
//
// Invariant R6: a node is recovered only once it has every edit that an earlier incarnation of it had installed for
// such a majority. See journal/decisions/catalog-confirmation.md.

// memberProbeSpacing, times the number of members, separates the probes of a member that shares no shard. So
// confirmations cost a node at most 4,000 probes a second, however many members there are.
const memberProbeSpacing = 250 * time.Microsecond

// confirmationState is this node's part in B3 and R6.
type confirmationState struct {
	memberCount      int
	isMember         bool
	confirmations    []readinessCheck
	hasMergedCatalog bool
	// recoveryProbeID is the first probe sent after the last restart of a peer, which may have lost what it reported.
	recoveryProbeID uint64
}

// peerConfirmation is the part of a peer's report that concerns B3.
type peerConfirmation struct {
	isMember bool
	// recoveredProbeID is the last probe that the peer has answered while it was recovered.
	recoveredProbeID uint64
}

func (n *Node) loadMembers() {
	memberIDs := n.catalog.ListRegisterMembers()
	n.memberCount, n.isMember = len(memberIDs), slices.Contains(memberIDs, n.ID)
	for _, p := range n.peers {
		p.isMember = slices.Contains(memberIDs, p.id)
	}
}

func (n *Node) countMembers(predicate func(*peer) bool) (count int) {
	for _, p := range n.peers {
		if p.isMember && predicate(p) {
			count++
		}
	}
	return count
}

// isCatalogRecovered reports whether R6 holds, and R3 for a sole replica. A node that has voted for other members does
// not count, since those acknowledge later edits without the present ones.
func (n *Node) isCatalogRecovered() bool {
	if n.IsChangingMembers != nil && n.IsChangingMembers() {
		return false
	}
	return n.hasMergedCatalog && !slices.ContainsFunc(n.heldShards, func(sh *shard) bool { return !n.canRecover(sh) })
}

// recoverCatalog applies the counts of the register's recovery to the replies to probes, which needs no write and ends
// together with the recovery of the shards. Only the register knows when fewer will do, because it has excluded one.
func (n *Node) recoverCatalog() {
	if n.hasMergedCatalog {
		return
	}
	n.probeMembers(n.recoveryProbeID)
	recoveredCount := n.countMembers(func(p *peer) bool { return p.recoveredProbeID > 0 })
	awaitedCount := n.countMembers(func(p *peer) bool { return !p.hasReplied(n.recoveryProbeID) })
	// A majority of an even number of members has two that have lost nothing.
	n.hasMergedCatalog = 2*recoveredCount >= n.memberCount || awaitedCount == 0 ||
		awaitedCount == 1 && n.memberCount%2 == 0 && n.memberCount > 2 ||
		n.IsRegisterRecovered != nil && n.IsRegisterRecovered() || n.hasRecoveredUnsignedShards()
}

// hasRecoveredUnsignedShards stands in for the register of an unsigned chain, some of whose members may not run one.
func (n *Node) hasRecoveredUnsignedShards() bool {
	isUnready := func(sh *shard) bool { return sh.self.unreadyCount > 0 }
	return n.catalog.Format < chain.SignedFormat && n.changes.Len() > 0 && !slices.ContainsFunc(n.heldShards, isUnready)
}

// probeMembers probes each member whose last probe is older than minProbeID.
func (n *Node) probeMembers(minProbeID uint64) {
	now, spacing := n.GetTime(), memberProbeSpacing*time.Duration(n.memberCount)
	for _, p := range n.peers {
		isDue := p.sharesShard || now >= p.probeSentAt+spacing
		if p.isMember && p.getLastProbeID() < minProbeID && p.hasReport && isDue && n.canSendProbe(p) {
			n.sendProbe(p)
		}
	}
}

// ConfirmCatalog calls done with whether the catalog then has every edit that was acknowledged before the call.
func (n *Node) ConfirmCatalog(done func(isConfirmed bool)) {
	n.confirmations = append(n.confirmations, readinessCheck{n.GetTime(), n.nextProbeID, done})
}

// hasHalf reports whether the peers that satisfy predicate, with this node if it counts, are half of the members.
func (n *Node) hasHalf(countsSelf bool, predicate func(*peer) bool) bool {
	count := n.countMembers(predicate)
	if n.isMember && countsSelf {
		count++
	}
	return 2*count >= n.memberCount
}

func (n *Node) isCatalogConfirmed(minProbeID uint64) bool {
	return n.hasHalf(n.isCatalogRecovered(), func(p *peer) bool { return p.recoveredProbeID >= minProbeID })
}

// canExpectConfirmation depends on the clock, so it only selects timeouts.
func (n *Node) canExpectConfirmation() bool {
	now := n.GetTime()
	return n.hasHalf(true, func(p *peer) bool { return now < p.responsiveUntil })
}

func (n *Node) advanceConfirmations() {
	n.recoverCatalog()
	n.finishConfirmations()
	if len(n.confirmations) > 0 { // A probe that is new enough for the last one serves them all.
		n.probeMembers(n.confirmations[len(n.confirmations)-1].minProbeID)
	}
}

// finishConfirmations ends them in the order of their start.
func (n *Node) finishConfirmations() {
	for len(n.confirmations) > 0 {
		check := n.confirmations[0]
		isConfirmed, age := n.isCatalogConfirmed(check.minProbeID), n.GetTime()-check.startedAt
		if !isConfirmed && age < barrierTimeout && (age < noQuorumTimeout || n.canExpectConfirmation()) {
			return
		}
		n.confirmations[0], n.confirmations = readinessCheck{}, n.confirmations[1:]
		check.done(isConfirmed)
	}
}
