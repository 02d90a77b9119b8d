// Package cut lets any node answer a query from derived data, with no read barrier and no fan-out, and still report no
// older version than an earlier answer or ack. It has no goroutines, clock or I/O of its own, so a seeded simulation
// runs the same code as a server. It keeps nothing on a disk. See journal/decisions/cuts.md.
//
// # Terms
//
// A cut is one committed state of each store of a shard. Any replica of the shard can seal one. A cut covers an id if
// it is at least as new as everything that was committed when that id was created. Each replica keeps a floor, which is
// one id. A cut is confirmed once it has been the floor of a quorum. Every node is a reader: it holds data derived from
// one confirmed cut of each shard, and moves to the next by a frame. A replica is also an owner, which serves the cells
// of recent cuts.
//
// # One cut
//
//  1. A replica has committed a state that the confirmed cut lacks, or has heard of an id that it does not cover. The
//     sealer of that cut acts at once, and the others after a timeout (takeover).
//  2. It passes a read barrier unless it covers every id already, and seals its committed states (sealer).
//  3. It offers the cut. The replicas publish it (owner), and the readers stage its frame (frameChain).
//  4. Once the readers have the frame, it makes the cut its floor (publisher), and the other replicas follow (floor).
//  5. A quorum of floors confirms the cut (shardView). Readers apply its frame, and acks are sent (ackQueue).
//
// # One read
//
// The reader probes the replicas, and answers from its cut once that covers the floors of a quorum (round).
//
// # Invariants
//
// The fault model is that of package replica. Timeouts affect only latency and availability.
//
//	S1, S2  sealer.go       a cut is as new as each id that it covers, store by store
//	L1, L2  floor.go        a floor only rises, also across a restart and a move
//	V1      view.go         a confirmed cut is below a floor of every later quorum
//	A1, A2  round.go        an answer is as new as every earlier one, and shows a missing quorum
//	A3      ack.go          an answer is as new as every earlier ack
//	D1      frame_chain.go  a reader's data is that of its cut
package cut
