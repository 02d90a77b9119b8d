package replica

import (
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// unanimityTimeout is how long a claim waits for the remaining responsive replicas after a quorum has promised.
const unanimityTimeout = 500 * time.Millisecond

// advanceClaim promises a new epoch here. Peers adopt the promise from this node's status, and report back in theirs.
//
// Invariant C1: an epoch is granted to one claimant. A quorum has promised it to that claimant, a replica promises an
// epoch once, and one that may have forgotten a promise takes it back without the claimant (startQueuedWrite).
//
// Invariant C2: Grant.Newest includes every ack of an earlier epoch. Some voter was in the quorum of that ack, and by
// W3 held the state before its promise. This node replies only when no voter is ahead of it.
func (n *Node) advanceClaim(s *store, r *request) {
	promised, written := s.getLatestEpochs()
	if r.promise.Epoch == 0 && written < promised && n.isPromisedTo(s, r.message.GetClaim(), promised) {
		r.promise = s.local.promise
	}
	if r.promise.Epoch == 0 {
		n.startClaim(s, r, promised+1)
		return
	}
	if promised > r.promise.Epoch {
		n.refuseRequest(r.session, wire.Refusal_UNAVAILABLE, fmt.Sprintf("epoch %d was claimed concurrently", promised))
		return
	}
	if n.hasLostVoters(s, r.promise) {
		n.startClaim(s, r, promised+1)
		return
	}
	// The claimant is part of the comparison, since two replicas can choose one epoch for different claims.
	voters := s.selectEntries(func(e *entry) bool { return e.isReady && e.promise == r.promise })
	if n.isRepairOverdue(s) {
		voters &^= s.selectAhead() // As if they had not answered. C2 holds for any quorum of voters.
	}
	if !voters.Has(s.shard.self.index) || !s.shard.isWriteQuorum(voters) || voters&s.selectAhead() != 0 {
		return
	}
	if r.quorumAt == 0 {
		r.quorumAt = n.GetTime()
	}
	// The quorum is enough for safety. The wait is for unanimity, which spares the gateway a jump of its versions.
	if !voters.Includes(n.selectResponsive(s.shard)&s.selectReady()) && n.GetTime()-r.quorumAt < unanimityTimeout {
		return
	}
	grant := &wire.Grant{Epoch: r.promise.Epoch, Newest: s.summary, Unanimous: s.isUnanimous(voters)}
	n.replyToRequest(r.session, &wire.AggregatorMessage{Body: &wire.AggregatorMessage_Grant{Grant: grant}})
}

// hasLostVoters reports whether promise lacks a quorum only because some replicas adopted its epoch while they were
// recovering, and so without the claimant. They can vote for the next epoch.
func (n *Node) hasLostVoters(s *store, promise crdt.Promise) bool {
	abstainers := s.selectEntries(func(e *entry) bool { return e.promise == crdt.Promise{Epoch: promise.Epoch} })
	available := s.selectReady() & n.selectResponsive(s.shard)
	return s.shard.isWriteQuorum(available) && !s.shard.isWriteQuorum(available&^abstainers)
}

// isPromisedTo reports whether this replica has promised epoch to the same claimant, and a new epoch would gain no
// voter. The claimant has not used it, since a gateway asks for more than each epoch that it has started. To continue
// with it keeps retries from looking like a restore.
func (n *Node) isPromisedTo(s *store, claim *wire.Claim, epoch uint64) bool {
	promise := crdt.Promise{Epoch: epoch, Claimant: claim.Claimant}
	candidates := s.selectEntries(func(e *entry) bool { return e.promise == promise || e.getMinEpoch() < epoch })
	return claim.Claimant != 0 && claim.MinEpoch <= epoch && s.local.promise == promise &&
		candidates.Includes(s.selectReady()&n.selectResponsive(s.shard))
}

// isUnanimous reports whether no state newer than the local one can appear, so that the gateway may keep its
// numbering. It is not enough that every replica has voted: a state that one of them has lost can come back with an
// old disk or a delayed repair.
func (s *store) isUnanimous(voters quorum.Set) bool {
	intact := s.selectEntries(func(e *entry) bool { return e.lostEpoch < max(1, s.local.head.Epoch) })
	return voters&intact == s.shard.Current|s.shard.Next
}

// startClaim fsyncs a promise of at least minEpoch. It waits for a ready quorum, because before that this node may not
// know the highest promised epoch, and would choose one that cannot be granted. Claimant 0 is refused, since it stands
// for a promise that is no vote.
func (n *Node) startClaim(s *store, r *request, minEpoch uint64) {
	claim := r.message.GetClaim()
	promise := crdt.Promise{Epoch: max(minEpoch, claim.MinEpoch), Claimant: claim.Claimant}
	if promise.Epoch > crdt.MaxEpoch || promise.Claimant == 0 {
		message := fmt.Sprintf("claimant is 0 or epoch %d is over %d", promise.Epoch, uint64(crdt.MaxEpoch))
		n.refuseRequest(r.session, wire.Refusal_INVALID, message)
	} else if s.local.isReady && s.canWrite() && s.shard.IsQuorum(s.selectReady()) {
		r.promise = promise
		n.savePromise(s, promise)
	}
}
