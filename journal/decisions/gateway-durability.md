# Gateway durability: a log, a checkpoint per release, and recovery as the only error path

## Problem

A gateway must keep each acknowledged sale, never fold a release differently after a crash, survive a full disk, and tell a torn write from lost data,
in about 30 MB and with 1,000 processes on one machine.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Storage | An embedded LSM store. Its memory is of the order of the whole budget, and the workload is append, look up by id, and delete a day. | Own segments, one per day, deleted whole. |
| Never refold | Log each release and replay the folder. One fsync per release, but every later build would have to fold identically, and one damaged record would break the replay of all releases after it. | A checkpoint with the folder's snapshot and the changed cells, in one rename. A version that changes no cell is only a log record, in the same fsync as its transactions. |
| Failed write | Keep the record buffered and retry. A refused sale would then count later. Undoing each in-memory change needs an inverse for every folder operation. | Truncate the log, discard the engine and recover from disk. It costs a restart's time (0.3 to 0.4 s with a full window) per failure. |
| Exact deltas | Keep changed cells in memory until they are acked. That grows with the outage. | A version per cell in the day files, about a byte each. |
| Torn or lost | A second fsync per commit for the high-water mark. | The mark is written after each fsync but not synced, so it is low only after a power loss, and never high. |

## Tests

`TestFailureAtEveryWrite` fails each of a scenario's 68 writes in four ways: a transient error, a kill, a power loss, and a power loss that keeps some unsynced data.
Five bugs were planted one at a time:

| Planted bug | Caught |
|---|---|
| No fsync of the log | Yes |
| No fsync of a staged file | Yes |
| No directory sync after the checkpoint | Yes |
| No quarantine of sales after a restore | Yes |
| No directory sync after writing day files | **No.** The scenario's next log roll synced the directory. `TestPatchesAreExact` now cuts the power after each compaction, and catches it. |

`TestDamageIsNeverSilent` found a real bug: a truncated log lost the progress record that listed a `rejected_transactions` gap, and the gap vanished.
Salvage now lists those days again from the rejected file.

One wrong assumption was in a test. At 16,700 baskets a day, the offline test expected the first day's cells to equal that day's sales, and found 18 baskets
too many. Late uploads had pooled into a cell of several days, as the folding rules require. The test now bounds the day by its own and its shared cells.

A review found that correction too loose. It had dropped both unit measures, and a day with a shared cell had no equality at all. The test now bounds all five measures
of every day, and requires exact equality at each day's end that no cell crosses. It passed without a change to the gateway.
