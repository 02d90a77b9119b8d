# Teaching the fault checker frames, shared scans and bounds

## Problem

After the changes to the transport, the scans and the category bounds, the checker passed 1,524 faults without exercising three of them:

- Its proxies offered only `h2`, so every gateway fell back to gRPC and kept no usable standby connection.
- The queries of a batch were drawn independently, and seldom had the same days and stores, which a shared scan needs.
- It asked for no bounds.

## Options

| Question | Options | Chosen |
|---|---|---|
| Transport | Frames only; or both | Both. Every fifth connection offers only gRPC, as an aggregator of the second release does. |
| Bounds | Model the marks; or compare with the raw lines | The raw lines, which also checks the gateway's marks. The subset search already knows them for a reliable store. An unreliable store's day counts if it has its tills' total. |

Each of these defects was compiled into the product for one short run:

| Defect | Outcome |
|---|---|
| An early scan does not subtract a changed shard | 144 violations of `answer`, `comparison` and `bounds` |
| A group of plans reads only its last plan's measures and its first plan's bounds | 8 of `protocol` |
| Exclusive sales are excluded from categories without a column too | 82 of `bounds` |
| A gateway marks every folded column as exclusive | **Not detected** in 12,924 answers. The likely reason is that few breakdowns of the workload need a repair. |

## What it found

**A second gateway on an empty disk made the store's whole history a gap**, if it was fenced before its first ack. That had been fixed once, by reading the
delta from the adopted version. But a gateway gives adopted cells the version of the restore, so all were still in that delta. The test had passed on a fake
source that kept the central versions. Reading from the restore's version instead would omit the cells that the restore itself releases. The report now
has the days whose digests differ from the adopted ones, and the `gateway_replaced` days, because a quarantined sale may change no cell.

**An aggregator crashed when a file of sums was overwritten** between a page's checksum and its decoding. The same window could have added wrong sums, so
catching the panic was no fix. A read now copies each page, and verifies and decodes the copy. `BenchmarkPage` with 120 stores, run once on a loaded machine,
changed by +4%, 0% and -5% in its three mixes. Segments are still verified and then decoded in their mapping; the checker does not damage them.

**One `exactly_once` violation was the model's error.** A settle booked 8 baskets of two quiet days on the day before, and listed all three days as posted late.
The model allowed only 5, because it ended the remainder at a late request of 13 shoppers that was sent after the settle. It now takes the largest remainder at any time.

## Runs

| Commit | Run | Faults | Outcome |
|---|---|---|---|
| 9248356 | Local, seeds 101 to 105, before these changes | 1,524 | Passed |
| 256f658 | Local, 111 to 120 | 3,033 | 1 violation: the model's error |
| 256f658 with the first defect above | Local, 200 | 60 or more | Besides that defect's violations, 4 from the second gateway |
| With the first and third fixes | Local, 121 to 130 | 2,984 | 3 violations from the crash |
| The same | Machines, seed 31 | 20 power losses, 4 pauses, 6 network outages | Passed |
| 2560131 | Local, 131 to 140 | 3,031 | Passed |
| 2560131 | Machines, seed 32 | 34 power losses, 8 pauses, 5 network outages | Passed |
| d926e7b, with a new WAL end marker | Local, 141 to 145 | 1,516 | Passed |
| d926e7b | Machines, seed 33 | 26 power losses | Passed |
