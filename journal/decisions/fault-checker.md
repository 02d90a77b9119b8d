# The black-box fault checker

## Problem

The simulation runs the protocol code on a simulated disk and network, and was written together with the protocol. Nothing checked
the real processes against the documents. The checker was written from the documents, the `.proto` files and the CLI help.
The implementation was first read after its first failure (below), and then to plant bugs.

## Decisions

- **A store's state at a version comes from the wire.** Polling `/v1/cells` would miss versions that a gateway makes by
  itself, such as after a claim. The polled cells serve as a cross-check.
- **The proxy terminates TLS but relays bytes.** A gRPC-level proxy would answer pings itself and hide stalls. The client
  certificate names the caller, so one proxy for each aggregator can break any single direction.
- **Raw lines are recovered by subset search.** One power of two for each line allows only about 45 lines a store. Lines of
  one request, hour and category always move together, so random amounts and a meet-in-the-middle search over those groups work
  for any length of run.
- **Stores stay disconnected after all aggregators are killed.** Otherwise a resend could hide a lost write.

## What the first runs found

1. A delta whose `from_version` had never been on the wire. The checker was wrong: no replica can apply such a delta, so it
   defines no state. Its cells are still checked for the threshold, and an answer with its version is still a violation.
2. In 4 of 4 runs, a version made at a gateway's restart did not list the open hour's sales under `withholding`, although
   `state.proto` said that it lists all unreleased sales. It was first reported as a product bug. The omission is deliberate,
   and `through` and `behind` already make such an answer partial, so the wording was wrong. The replacement check exempts open
   hours, and is stricter for closed ones: they must be listed from the version read after the sale, not from the next.
   The replacement had a separate review.
3. Only 2 batches in 1,023 faults had an unknown outcome, because a till mostly sleeps. Abandoned requests and kills aimed at a
   batch raised that to 4,743 retried batches, 36 of them after a failure of the gateway.

## Planted bugs

Each was built alone, in a scratch copy. The counts are violations in one run of at most about 50 faults.

| Bug | Caught by |
|---|---|
| Ack before fsync: no `fdatasync` of the WAL; real power loss | `monotonic` 6,697, `ack_durable` 6,697 |
| Ack before fsync: the WAL write delayed by 300 ms; SIGKILL | `monotonic` 11,991, `ack_durable` 11,991 |
| The gateway replies without syncing its log; real power loss | `exactly_once` 624, `agreement`, `coverage`, `threshold` |
| Add instead of replace | `answer` 45,751, `protocol` 392, `agreement`, `progress` |
| No read barrier | `monotonic` 329, `ack_durable` 119 |
| No catch-up at start | **Survived 50 random faults.** With the new first phase: `monotonic` 3,100, `ack_durable` 3,100 |
| Threshold of 9 | `threshold` 1,689, `increments` 226 |
| Each basket counts as a shopper, so cells overstate their count | `threshold` 232, `increments` 42 |
| A late sale is not listed under `withholding` | `coverage` 2,000 |
| A prompt retry is not deduplicated | `exactly_once` 547, and four other checks |
| A transaction id is logged | `identifiers` 4 |

The survivor needs a wiped replica and a stale one to be the only connected pair, for long enough to answer. Random faults
did not produce that, so it became a phase of its own.

## Results

| Run | Faults | Answers checked | Transactions | Violations |
|---|---|---|---|---|
| `faultcheck local`, seeds 1 to 9, before item 3 above | 1,023 | 240,943 | 489,290 | 0 |
| `faultcheck local --seed 101` at 4a4e096 (3 min 26 s, about 9 cores) | 1,038 | 257,433 | 466,370 | 0 |
| `faultcheck local` at 08db2b4, after the last product change | 1,038 | 225,887 | 478,139 | 96; see below |
| The same at a0f9de4, whose change to the checker did nothing | 1,034 | 278,032 | 462,003 | 0 |
| The same at b9e7a7b | 1,040 | 265,859 | 469,252 | 0 |
| Separate machines at 8373222, random faults | 31 | 79,565 | 58,664 | 0 |
| Separate machines at 8373222, scripted overlapping faults | 20 | 61,998 | 76,398 | 0 |

Each local run of 9 clusters had 36 membership changes; the second also killed the command 39 times. The separate machines
were six VMs of 2 cores: three aggregators, two with two gateways each, and the checker. Their 51 faults were 22 power losses
(6 of all aggregators, 8 of one, 8 of gateways), 21 partitions (12 one-way), 7 disks limited to 20 or 60 operations a second, and
one pause.

## A run that the checker could not decide

In seed 9 at 08db2b4, two multi-day cells of one store had 47 and 54 candidate line groups, above the search limit of 44, which we had guessed the workload would never reach.
Their lines stayed unattributed, and the run reported 2 `partition`, 4 `threshold`, 2 `exactly_once` and 88 `coverage` violations. Every piece of evidence that the log keeps
(three for each check) names those cells or a line group of their day. No `answer`, `agreement` or `monotonic` check failed. The history is not stored, so those two cells were never verified.

Above the limit, the search now merges the groups of each request and hour. The first attempt merged nothing, because each group had its own send time, and its unit test passed
on zero times; an independent review caught that, and found the change as strict as before. Whether a later run reached the limit again is not recorded. To see the merge work, a scratch build forced it on
every multi-day cell: it cut 33 candidates to 8, and reported 35 failures to attribute, among about 3,950 changes, where a request's hour can be split between cells. So a false
violation is still possible, when a cell is both over the limit and split.

## Review of the simulation's exclusion for vouches

Vouching has since been removed: see [exclusion.md](exclusion.md).

`isOutsideFaultModel` dropped every vouch from a superseded gateway to a replica that had lost data. That was too wide, and hid
a bug. The replica compared epochs only when the vouch arrived. One that had heard from no peer accepted the vouch, then merged
from a peer that knew the later epoch, and became ready without that epoch's acked versions. A scripted scenario gave stale
answers in 8 of 10 seeds. A vouch now lapses when a peer reports a later epoch (ec71019), and the exclusion applies only if
another replica's disk also lacks the later epoch.

No protocol can be safe in the remaining case while a majority can grant an epoch and a vouch can replace a peer. Let A and C
grant and ack a second gateway's epoch, A lose its disk, and C be down. A, B and the first gateway then hold exactly what they
would hold if the second gateway had never existed, and in that history A must become ready. The alternatives are claims that
need every replica, leases that need clocks, or no vouching.
