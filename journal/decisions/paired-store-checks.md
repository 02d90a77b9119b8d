# What a paired store in the fault checker found

The histories of `test/recovery` have one replica and no catalog edit, and `bench store-failover` has no central fault. So lanes had never met a lagging replica, a restore or an edit.
`faultcheck local --pair` adds that store. Its first version never passed, and was thought to be a flaw of the checker. Most failures were the product's.

## Product

| Symptom | Cause | Rule now |
|---|---|---|
| After a category move, the store never synced again. | An announcement repeated the last summary with its chain revision, which the aggregators refuse. Any store with lanes had this. | It has the current revision. It shows no new cell. |
| A push after a restart diverged. | An announcement is numbered after the release whose cells it lacks, and the push started from that number. | It starts from the acked version. |
| A day had no sales and no flag. | A silent lane was no gap on a closure, and the store traded despite it. | It is a gap on any day within the store's dates. |
| One basket too many, and an old day posted late | A release fell between a replayed sale and its void, and took that excess. | An unproven correction waits until one lane has ended its replay. Waiting for all lanes would hold it for as long as one till is broken. |
| A successor counted 51 baskets twice, until the lanes proved the day. | An announcement over a replica's days had the granted summary. That replica was ahead of the grant, so its cells had sales after `recorded_through`. | It has the current summary, and the announced time as that bound. |
| An exact day lacked a refund (found by an independent tester, a model). | Its void awaited a sale that an earlier `missing_lane` day had lost. Only rejections flagged such a day. | Missing lanes do too. Silence does not: one shut day would make a month of days with other stores' returns inexact. |

The same runs showed that a count alone verified a day, and left its adopted silence for ever. That silence now ends when its day is verified.

## Checker

- An announcement has no cells, so it diverges at a lagging replica, and so can a patch from one after a restore. Both are repaired by manifest. Giving the pending cells a later version would avoid the second,
  but would rewrite the day files at each release. The checker now joins such pushes to the state with the right digest.
- A manual clock stops in a pause, and was lost during a takeover, so correct sales were `future_time`. The till now sets it before any delivery.
- The ledger still assumes that a void reaches the gateway together with its sale. An outbox could split them at the limit of a read, which seed 9132 then showed.

## Seed 9132: a takeover turned a cancellation into a refund

The final check of e90a318b had 454 violations of `exactly_once` and one of `agreement`, all from one sale: one basket too many, and 154,484,515 cents too many in both sales and refunds.
Net sales were right. The error was permanent, and the days ended exact, with only the caveat of an unallocated replay.

The first guess was the split above at a live gateway, which the manual allows. The versions on the wire refute it: the refund appeared two months after the sale, at a takeover, on the last day of the sale's group.
The new gateway took the outboxes' replay for 1.3 s before its first sync. The sale was line 1,986 of the store, near the 512 KiB limit of a read, and its void was five lines later. That a batch ended there is inferred, since no batch is logged.
A local release between two such batches saves the void as a refund. That release never leaves, but the adoption applied the log with its decision, and the balance corrected the right cells by it.
`TestReleaseBeforeTheAdoptionKeepsACancelledSaleCancelled` gives the same symptom with these steps.

| Option | Result |
|---|---|
| Let the checker accept either form | Rejected: a takeover changed the gross figures of a closed, exact day that was right. |
| No release while a lane is in a backlog | Not built: one broken lane would hold every release, so it needs a timeout, after which the error returns. |
| The adoption derives such voids again | Chosen. On a day with lanes, a disk with a log now decides as an empty one does after its adoption. It costs one more scan of the log at an adoption. |
| A read ends before the last lines with one writer and second | Chosen too, for the live gateway with a backlog. It needs no new format. Only lines that fill a whole read with one writer and second are still split. |

What remains, with the same net sales: a release between two batches of a till gives a refund, as documented, and a later takeover makes that a cancellation.
A store without lanes is unchanged, so a replay by hand before the first sync can presumably still meet the first case. That was not tested.

With both changes, the 1,000 random histories from seed 840000 pass, and 299 of the 300 failover histories.
Seed 840298 fails `flag_after_whole_replay` with and without them: days 5 to 8, which a late posting joins, keep a gap and a flag. It shows no wrong figure, and its cause was not investigated.

One run of seed 9132 on 430c62ee, with all four flags and 150 faults, ended with the paired store in agreement. A seed does not fix the timing, so that is weak evidence for the fix.
The run still failed, with 18 violations each of `exactly_once` and `missing_sales`. The six that its report shows are of S6, which has no lanes: a cleared, unverified day had one basket too few and too many cents.
That is the symptom of [seed 9134](cleared-days-and-waiting-sales.md), which is open. Its cause was not traced in this run.
