# Teaching the fault checker the gap rules, comparisons and stored sums

## Problem

The gap rules, the comparison rules and the read path were replaced. The checker still expected that a cleared day is exact and that a store
which lost nothing has no gap: one run gave 65,543 violations. It sent no comparison, no control totals and no catalog edit, and damaged no file of sums.

## Options

| Question | Options | Chosen |
|---|---|---|
| A reliable store may now have gaps | Allow any `no_transactions` gap; or compute the silence from the tills' record | Compute it, for every version. Tills now fall silent for 1 to 3 hours. A longer outage over a night forces a release, which would exempt the store from the privacy checks. |
| A cleared day is never exact | Drop exactness from the final check; or keep a store that never clears | One unreliable store sends control totals and must end exact. The other clears, and its cleared days are still compared with the tills'. |
| Comparisons | Check only that changes are differences; or model the documented table | The model. It takes minor postings and overdue days from the store's version, because the documents do not fix them from outside. |
| Damage to sums | Replace files by rename; or write in place | In place. A process that has mapped a file never sees a rename. |

The rules came from the documents. The product's source was read to diagnose disagreements, and for how sums are stored.

## What it found

| Check | Cause | Test |
|---|---|---|
| `missing_sales` | A stale replica and one on an empty disk confirmed a fenced gateway's report. A peer's higher number replaced it, and a day that lacked 88 of 195 baskets was unlisted. | `replica.TestOnlyAReadyPeerConfirmsAFencedGatewaysReport` |
| `comparison` | A conflict was listed as a gap, but compared until a version had adopted it. | `query.TestDayOfAFencedGatewayIsLeftOutBeforeAVersionListsIt` |
| `gaps` | An adopted refund with no day of payment was counted on one day and replayed on another, so correct control totals differed. The first fix missed days whose sales a settle had posted. | `gateway.TestReplayOfARefundWithoutADayOfPaymentIsVerified` |
| `gaps` | A restored gateway that was fenced before its first ack reported the whole history. | `gateway.TestGatewayFencedBeforeItsFirstAckReportsOnlyItsOwnDays`; the [first fix](fault-checker-frames-and-bounds.md) did not work |
| `answer` | A file of sums was overwritten with an older copy between its writing and its mapping, and answers lacked whole store-days. The first guess was the page checksums, whose seed was the cells' digest and so equal in two layouts. A random seed alone left the violations; it now also identifies the build after the mapping. | `sums.TestFileOverwrittenBeforeItIsMappedIsNotRead`, `query.TestMappedSumsOverwrittenByAnotherBuildAreRebuilt` |
| `missing_sales` | A restored disk ended an adopted gap with control totals from before the loss, which lacked a late sale on the other disk. | `gateway.TestControlTotalsFromBeforeALossDoNotEndItsGap` |

## Wrong guesses in the model

- A posting that passes over a whole range does not make it inexact.
- A day that is withheld after its late window has closed. So a day under 10 shoppers counts as 0 in the total comparison until it is booked.
- A downtime keeps a day open in comparisons too.
- A late return that waits for its sale makes its closed day withheld again. No return was late before tills had outages.
- A department of one category has no footfall.

## What remains

A replica numbers each report that it receives, confirmed or not, and a higher number replaces a lower one's range. By reading the code, retries at an isolated
replica could so replace a wider range that the others confirmed later. No run has shown it.

## An early scan missed a conflict

One of 325,000 answers listed a `second_gateway` gap and still compared its days. A scan that overlaps the read barrier was kept if the
cells were unchanged, but the barrier had brought a conflict, which has no version. It is now kept only with the same conflicts.

## A delta from before a restore may diverge

A clone folded the same cell as the original, at a lower version, and then restored. A lagging replica rewound it to the original's previous version,
so its delta lacked that cell. The digest refused it and the manifest repaired it, as `crdt.Source.Rebase` specifies, and no answer was wrong.
The checker had assumed that no delta diverges. It now allows that only for such a delta, and applies it to the restored version.

## Runs before the third release

| Commit | Run | Faults | Outcome |
|---|---|---|---|
| cf73dd8 | Local, seeds 21 to 25 | 1,531 | Passed |
| cf73dd8 with conflict generations | Local, 26 to 30 | 1,535 | 1 violation: the early scan |
| b73e42c | Local, 31 to 45 | 4,429 | 3 violations from one delta before a restore; 1 undecided cell, which a wider search found correct |
| f15365d | Local, 46 to 50 | 1,536 | Passed |
| 0b9e55e | Local, 51 to 60 | 3,064 | Passed |
| cf73dd8 | Machines | 74 power losses, 24 network outages | Passed, but the logs had false reports of WAL damage: a recycled file's end marker was not synced |
| 0a968b2 | Machines, 600 disk operations a second | 48 power losses | Passed |
| 0b9e55e | Machines | 82 power losses, 21 network outages | Passed |
