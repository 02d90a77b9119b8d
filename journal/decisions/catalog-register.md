# The register that holds the catalog

## Problem

The output directory was the catalog's only writer, and a revision was a bare number. Twelve known issues followed: a
stale directory reused revisions and codes, and a total loss undid revocations. The catalog needs compare-and-swap on
the aggregators, whose disks can return old or empty without any sign of it.

## Options

| Option | Result |
|---|---|
| Raft | Not built. A voter must keep its log. |
| A second `replica.Node` with one synthetic store | Not built; judged by reading. It needs a `Disk` with deltas, manifests and summaries for one small value, and a client that claims and pushes. It ties every edit to shard 0, and its members come from the catalog that it is deciding. |
| One instance of Paxos for each record, with the vote as a join | Chosen. `control` has about 700 lines with comments. |

The vote is (highest promise, proposal of the highest ballot), and nodes join votes by maximum. That rule is the
acceptor in both phases, and also recovery: a restarted node is ready once it has joined a fresh report of every voter.
Each record names the voters of its successor, so a change of members needs no joint quorum. The same fact gives
exclusion almost for free: after 2 s of silence the others commit a record without that voter, and a survivor can then
restart. The replicas need four phases for that.

Values from outside (a bundle, a restore, `cluster recover`) are installed like values learned from a peer. That is safe
only because a value's first record follows from the value alone: sequence 0, nobody excluded. A first sketch gave such
values a record of their own. On paper, a node that lost its disk and kept its bundle then opened a second instance
beside the committed one, and both could choose. Forks left the record for the same reason, since no bundle has them.
They only grow, so they spread without a vote.

## Simulation

`TestRegisterHoldsUnderFaults` runs 3 to 5 members and a spare, two operators that edit the same revision, and three
gateways. It injects crashes, pauses, one-way cuts, full disks, old and empty disks, stale directories, restores and
total losses. A model stands for the signed catalog; the tests of package `register` use the real one.

- **Wrong guess:** that readiness could be a predicate of the current voters alone. Many of the first 3,000 seeds ended
  with no edit beside a dead member. Each edit drops the exclusion, so a survivor that had restarted became unready again
  and could not vote to renew it. Now a node that recovers while no voter has a proposal stays ready for good.
- The same run showed that a node outside the voters never became ready beside an abandoned promise.
- After both fixes, 50,000 new seeds pass.
- Each of ten planted bugs is caught within the default 300 seeds. One, a promise that counts before its proposal
  is joined, needed 148 seeds, then 293, and then escaped after a change of a timer. The network now loses more proposals.
- Asking all peers again after one restarts (`restartRecovery`) comes from a counterexample on paper, with five members
  and two lost disks. No planted bug covers it. At first every newly seen peer triggered it, so a node discarded the report
  of a peer that had since died, and edits waited while writes did not. Now only a peer that is not ready does.

## Edits that keep the quorum

Replicas counted each other only under equal catalogs, so each edit started a new incarnation. Now the digest covers only
the placement and the aggregators. A node ignores the statuses of a peer with a later revision, which keeps the rule that
a read barrier teaches it every revocation, but it still answers that peer's probes. `TestPromisesHoldDuringCatalogEdits`
adds edits and new stores to the replicas' simulation.

Renaming one of 24,000 stores, on six aggregators that share four cores, with no gateway and no cells, took 2.6 to 2.9 s in
five runs, against 10.4 to 15.1 s at c5e1586. That includes the command's own work. Neither refused a query, so this setup
does not reproduce the refusals, which need connected gateways.

Reading the wiring again found a hole that the model cannot show, since it has no codes. After a merge, the header of the
losing branch is an ancestor, so a node of that branch would have installed the merge and been counted, with cells under
other codes. The digest now has the generation, and a node checks its codes as well as the descent.

## What was left out

- **Replicas do not enforce `min_epoch` in a grant.** It was built, in two lines, and removed on reading its effects. An
  epoch far above a store's state is how every node recognizes a restore. So each live or new store of a chain that was
  ever restored would have been taken for restored at its next claim, which also relaxes its fencing. A restore writes
  `min_epoch` as the promise of each restored store instead, and no replica grants less than a promise.
- **Adoption does not take the signed placement.** The empty cluster may have acked or restored data under the older one,
  which a jump would drop. A shard changes replicas only if one of them has been removed.

## Costs

Reports were JSON at first, repeated every 50 ms during a round or a recovery, and each peer message had the whole header
hash. `links.TestRepairResumes` failed. Reports are now Protocol Buffers, repeated every 400 ms (100 ms in a recovery), and the hash is
cut to 8 bytes. The three changes were measured only together, on a 256 kbit/s link that carries two pairs of peers:

| | Idle link, bytes a second | Repair of 1 MB, s |
|---|---|---|
| Without the register | 8,500 | 52 |
| JSON | 20,100 | 139 |
| Now, two runs | 11,000 and 11,800 | 56 and 58 |

That was not the whole cause: 5 of 32 runs still sent the repair twice, against 0 of 32 without the register. A trace showed
fetches arriving about 1 s late, and so after the confirmation of the transfer that they repeat. The race was old, and the
extra traffic had widened it. The sender now ignores a repeat for a moment after a slow transfer: 0 of 64 runs.

A process test killed a node just after all three had passed `/readyz`, before the register had recovered, and the next edit
had no quorum. `/readyz` now waits up to 1 s for the register too, and a replica's first reply triggers its recovery.

An edit now needs a majority, and a restart needs every voter that is not excluded. So with three members, edits wait in
the same cases as writes do. `cluster recover` needs no quorum. Each edit renews an exclusion, which leaves a window of
one round in which a survivor's restart makes later edits wait for the dead member. The documented address change
hits that window in simulation, because it restarts a node right after its edit. An edit is now acknowledged only after the
renewal, or after 2 s. That adds a round to an edit beside a dead member. A crash within the command can still hit the window.
Waiting for a first exclusion too was tried: it delayed by up to 1 s the cancelling of a move whose node had just died.

That window was the first, wrong guess at why an address change beside a dead member failed on real processes in 4 of 4 runs.
The cause was that a node closed its link when it installed the peer's new address, so the report that acknowledges the edit
never arrived. A link now keeps its open connections, and dials the new address once they end.
