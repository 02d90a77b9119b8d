// Package control is the register that holds a chain's catalog: compare-and-swap on a quorum whose disks may return old
// or empty. It has no goroutines, clock or I/O of its own, so a seeded simulation runs the same code as a server.
//
// # Terms
//
// Each node has installed one Record, which names a value and the members that may vote on its successor. The successor
// is chosen by one instance of single-decree Paxos. So the members can change freely from one record to the next, and
// there is neither a leader nor a log.
//
// A node's vote is the highest ballot that it has promised, and the proposal of the highest ballot that it knows. Nodes
// send each other their whole Report, and join the votes by maximum. That one rule is an acceptor's part in both
// phases, and also the recovery of a node that has restarted.
//
// # One edit
//
//  1. A voter promises a new ballot (startRound), and the others join that promise (joinVotes).
//  2. Once a quorum has, it proposes the record that some member of it has accepted, or else its own (propose).
//  3. Once a quorum has joined the proposal, it installs the record (advanceRound). The others learn it (learnRecords).
//  4. The caller gets its answer when a majority has installed the value (finishRequest).
//
// A value that comes from outside, such as from a bundle, a backup or the root key's holder, is installed like one that
// is learned from a peer (InstallValue).
//
// # Invariants
//
// Messages may be lost, delayed, duplicated and reordered. A process may pause or stop at any point. Timeouts affect
// only availability. K1 to K4 need that at most a minority of the members has lost data and is not yet ready again.
// K5 holds after any loss.
//
//	K1  round.go     a record has one successor
//	K2  vote.go      a ready node has forgotten no vote
//	K3  record.go    any two quorums of a record intersect, and a value has one first record
//	K4  request.go   an acknowledged value is installed on a majority
//	K5  learning.go  a node installs only a descendant of its value
//	K6  quorum.go    no quorum mixes a lost vote with one from after its recovery
//	K7  stop.go      no process has voted since a stop that enough witnesses attest
//	K8  in_sync.go   a quorum has a majority of the members that are not excluded
package control
