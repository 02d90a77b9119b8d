// Package replica is the aggregator's replication protocol: quorum writes, the read barrier, anti-entropy and
// recovery. It has no goroutines, clock or I/O of its own, so a seeded simulation runs the same code as a server.
//
// # Terms
//
// Each store is replicated by itself, on the members of its shard. Its gateway is its only writer, so its states are
// totally ordered by head, which is (epoch, version), and the protocol needs neither a leader nor a log.
//
// For each store, a replica keeps an entry: the head that it has fsynced, the head that it has announced, the epoch
// that it has promised, and whether it is ready. It sends each change of its entries to its peers in a status. All
// decisions are functions of the members' entries, which advanceStore evaluates after each change. There are two kinds
// of vote: to announce a head, and to promise an epoch to a claimant.
//
// # One write
//
//  1. A gateway claims an epoch once per start. A quorum promises it, which fences older writers (advanceClaim).
//  2. The gateway pushes a delta to any replica. The push waits for its turn (queuePush), and that replica then
//     forwards it to the others and writes it, in parallel (writePush).
//  3. Each replica fsyncs the delta, and reports the new head (finishWrite). One that missed the forward sees a peer
//     ahead, and fetches the state (startFetch).
//  4. A replica announces the head once a quorum holds it, and normally once all do (announceHead).
//  5. When a quorum has announced the head, each replica commits it (commitHeads), and the first one acks it
//     (advancePush). Package cut holds that ack until a cut has the state.
//
// # One read barrier
//
//  1. A sealer, a backup or a move calls StartBarrier, and the node probes its peers.
//  2. Each reply brings that peer's entries up to date. An announced head that is not yet committed here is a
//     requirement (setEntry).
//  3. The barrier ends when the requirements of some quorum are met (finishBarrier). A quorum had announced each
//     earlier ack and answer, and quorums intersect, so the committed state now includes them.
//
// # One recovery
//
//  1. A disk can be an old copy without any sign of it, so a node starts with no store ready (resetStore).
//  2. It draws a new incarnation. A peer that sees it discards the node's earlier entries (discardReport).
//  3. The node fetches each newer state, and adopts each higher promise, that a peer reports (startQueuedWrite).
//  4. A store is ready once no peer has anything newer (recoverStore). That needs every peer, unless the others had
//     excluded the missing one, and have since voted for nothing that depends on it (package exclusion). Five
//     replicas exclude nobody, since a ready quorum of peers is enough for them (package quorum).
//
// # Invariants
//
// Messages may be lost, delayed, duplicated and reordered. A process may pause or stop at any point. At most a minority
// of a shard's replicas has lost data and is not yet ready again. Timeouts affect only latency and availability.
//
// Each invariant is stated beside the code that keeps it, and test/faults/simulation/testdata has scenarios for them.
//
//	W1 to W3   commit.go, push.go   what is announced, committed and acked
//	B1         barrier.go           a read misses no earlier answer
//	B2         peer.go              a read misses no catalog that a quorum has installed
//	B3, R6     confirmation.go      a confirmed catalog has every acknowledged edit
//	C1, C2     claim.go             an epoch has one writer, which continues from every ack
//	R1         peer.go              no report from before a peer's restart counts after it
//	R2         recovery.go          a ready replica has forgotten no vote
//	R3         outdated.go          a sole replica does not decide under a catalog that it knows to be old
//	R4         fork.go              a restored state yields only to one that has its days
//	R5         placement.go         no replica recovers under a placement that its shard has left
//	R7         majority_loss.go     no store is answered after a majority has visibly lost it
//	R8         returned_state.go    no old disk ends the unavailability after a loss
//	R9         other_history.go     no state from before a total loss replaces a new gateway's unnoticed
//	H1, H2     handover.go          a shard changes owners only by a copy
//	H3         skipped_move.go      no outdated copy of a former replica hides a majority loss
//	Q1         quorum.go            no quorum mixes a lost vote with one from after its recovery
//	E1, E2     exclusion_rules.go   no decision depends on an excluded replica
//	F1, F2     conflict.go          a fenced gateway's dates are a gap
package replica
