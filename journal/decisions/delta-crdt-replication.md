# Replication: one version per store, majority fsync, and a read barrier

## Problem

Totals must count each sale once through retries and crashes, all replicas must agree, and no client may ever see a
store's version go back, on three nodes of which one can be dead or paused.

## What we read

We could open excerpts and abstracts, not the full papers.

- Almeida, Shoker and Baquero, "Efficient State-based CRDTs by Delta-Mutation" (ar5iv.labs.arxiv.org/html/1410.2803,
  abstract and introduction), and the definitions of a delta-interval and the causal delta-merging condition from their
  "Delta State Replicated Data Types", as excerpted at alexeyshmalko.com/biblio/almeida2016-delta-state-replic-data-types.
  We took the rule that an interval may be joined only into a state that already holds its start.
- Enes, Almeida, Baquero and Leitão, "Efficient Synchronization of State-based CRDTs" (the abstract, and the start of
  the talk transcript at vitorenes.org/post/2019/04/efficient-sync). Classic delta propagation re-sends so much that it
  can be no better than sending states. We took the warning: a replica never re-forwards a delta.
- ABD: the introduction of Attiya's retrospective on the Attiya, Bar-Noy and Dolev simulation
  (docslib.org/doc/3039934), and a third-party summary of the protocol (agent-skills.md/skills/plurigrid/asi/abd).
  A read needs a write-back, or a later read can return an older value.

## Options

| Option | Why not, or why |
|---|---|
| Increments with a deduplication table | The table needs an expiry, and a replay older than it counts twice. Not built. |
| A Raft group per shard | A dead leader stops writes and reads for an election timeout, against a 25 ms p99. Each key has one writer, so there is nothing to agree on. Not built. |
| Session tokens for monotonic reads | Holds for one client only. Not built. |
| Absolute values, one version per store, ABD-style reads | Chosen. |

## How it differs from textbook ABD

- **No write-back on the read path.** Replicas repair each other all the time, and a state becomes visible only once a
  majority is known to hold it. A reader only waits.
- **No vectors in a read.** Each replica streams the entries that changed. A probe's reply is a marker in that stream.
- **No copy per query.** The first sketch copied the set of stores on which a peer was ahead into each barrier. A
  recovering peer makes that set 24,000 stores, thousands of times a second. Each (shard, replica) now has one queue of
  unmet requirements with logical stamps, and a barrier compares one stamp with the head of the queue.
- **The status stream is itself a delta-CRDT**, with the same from/to rule. The core therefore needs no connection
  events for safety, and the simulation can lose, duplicate and reorder any message.

## Wrong guesses

- *Ordering by (epoch, version) and fencing is enough to bury a fork.* It is not, for reads. If replica A holds version
  10, B has promised a new epoch at version 8 and C is down, a reader cannot tell whether 10 was ever answered. Refusing
  to repair fenced states would block the store; repairing them lets version 10 be followed by a new version 9. We made
  the numbers themselves safe: a gateway that cannot rule out a fork continues at epoch × 10^9. Jumping at every start
  would be simpler, but an ordinary restart would then change the version that `settle` had just returned.
- *Any two fsyncs make a majority.* If A counts B and X, and X is wiped and recovers from B just before B's fsync and from
  A, which has not written yet, then A and X form a read quorum without the write. A replica now counts only majorities
  that include itself.
- *A higher promise means that another gateway is alive.* A process that died in the middle of a claim leaves a promise
  on one replica, which spreads later and would fence its live successor for good. A gateway now gives up only when a
  later epoch has *written*, and otherwise claims again.
- *Parking out-of-order deltas needs a buffer.* A gateway has one push outstanding, so that push is the parked delta.
  A forwarded delta with a gap is dropped, and anti-entropy fetches the days.
