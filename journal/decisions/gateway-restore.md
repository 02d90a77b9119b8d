# Restoring a gateway: release the excess, never the records

## Problem

A gateway on an old or empty disk adopts the central cells, but cannot tell which transactions are in them: no id ever leaves a store. A replayed journal
must make the totals exact, a partial replay must not count anything twice, and new sales should not wait for either.

## Decision

Transactions that may be in the adopted cells are only summed, by day. The excess of that sum over the cells is released, through the folder, as an amount
with no shoppers. The released total is then the larger of the two, which never exceeds the truth and equals it after a full replay. Log damage and
`--rebuild` use the same code, with the gateway's own cells as the adopted ones.

Which transactions are suspect:

| Rule | Result |
|---|---|
| Those dated before the restart | Unsafe. Tills may run 24 hours ahead, and a settle releases such sales. |
| Those whose hour has a cell, or whose day has a span cell | Safe, but one settle at noon would quarantine the whole afternoon. |
| The same, and not after `Summary.recorded_through` (chosen) | New sales flow at once. The bound is the clock at the release, or the end of an hour or day, so it shows no transaction's time. |

Raw data is deleted whether or not it was acked, so a restored disk that stays offline past the window would lose those days at its first connection. Waiting
for an ack would keep shopper hashes without limit. Instead, daily sums outlive the raw data, and the totals survive without hours or categories.

## What failed

`TestRandomRestores` replaces the disk twice per seed, with or without a backup, an offline period and a partial replay. Its first 30 seeds passed. 600 did not:

1. **Refunds were counted twice after a second restore.** The first version booked a missing refund on its sale's day. That also dated it earlier in the view by
   return day, which the next restore relies on as an upper bound. Missing refunds are now booked on the day of payment. That loses the link to the sale, and
   replaced two passes with one.
2. **Refunds by return day were short in 8 of 600 seeds.** Refunds that were released by sale date but not yet by return date had died with the disk. The restore
   now queues the difference again.
3. **A replayed void can change gross figures.** Whether a void cancels or refunds depends on when its sale was released, which the new gateway cannot know. This
   is not fixable; it guesses from the void's time, and net sales stay right. The random test now leaves voids out, and `TestReplayedVoidsKeepTheirOutcome` covers the guess.

A scripted test found a fourth: a day recorded offline and deleted was compared with a span cell that it could not be in, and 164 baskets stayed quarantined
(as a listed gap). Daily sums now keep the time of their first sale. 1,000 seeds pass.

Two more came from rereading the code. A settle before the first connection became pending again, and a folder that had seen only quarantined transactions
considered the store idle and forced out an excess of under 10 shoppers. Each has a test.

## Telling a replay from late sales

Control totals have since replaced the checks in this section and the next: see coverage-by-evidence.md.

The first version cleared a gap once a day's quarantined total reached its cells' total. But new late sales can do that with no replay. Tests in
`replay_test.go` confirmed it, and found three more ways to clear a gap with a wrong total:

| Case | Cause | Fix |
|---|---|---|
| Late sales above the day's total, alone or after part of a replay | A larger sum is no evidence. | A running sum must at some point equal an adopted sum exactly, and no hour may lack baskets. |
| Voids: 8 of 120 seeds had wrong net sales and no gap | Item 3 above was wrong to say that net sales stay right: a misjudged void's deficit can be masked by other sales, and a deficit of refunds never kept a gap. | The checks by hour and of refunds. 0 of 900 seeds. |
| A lost refund, hidden by the refunds of a later day that was not replayed | The surplus carried over to earlier days. | It still does, so nothing counts twice, but the day stays listed. |
| The tills' backlog cleared a day that had no adopted cell | Any sale dated before the restart counted as a replay. | Such a day also needs a settle. |

Requiring an excess of zero was rejected by reasoning: a true replay includes the sales that were pending, so it would rarely clear. A hash of the released ids would be
exact, and must not leave the store.

The first form of the check was too strict twice. `TestDamageIsNeverSilent` kept an exact day listed, because the intact log's unreleased sales came before the replay; an
hour now also matches without them. `TestEachGatewayFileIsRebuiltOrReplayed` did so after a second rebuild, because the first had moved one sale to the span cell; span
cells now account for extra baskets. Neither test was changed.

The cost is exact days that stay listed until the operator clears them. After a full replay in `TestRandomRestores`, a day with sales was still listed in 54 of 900 restores
before and 62 after. With one sale in 15 voided, and voids that arrive late or after a settle, 105 of 120 seeds cleared before (8 of them wrongly), and 671 of 900 now.

Sales that never left the lost gateway remain beyond any check.

## A clone with as many baskets

A clone and its original each took 60 different baskets in one hour. After the original restarted, the day cleared without its 60. The check let an unmatched hour pass
if it had no extra baskets, whatever its amounts; and with baskets twice as large, the running sum matched at basket 30. An hour now matches only with no basket missing,
and unmatched hours pass only if their excess is exactly the day cell.

| Rule | Seeds of `TestRandomRestoresWithVoids` that cleared, of 300 |
|---|---|
| Before | 213 |
| Exact excess | 195, and six cases of `TestDamageIsNeverSilent` stayed listed |
| Also matching an hour by a department's cell (kept) | 203, and one case |
| Also summing the replay with its duplicates (not kept) | 203, and the same case |

The remaining case, and a second `--rebuild`, involve only the store's own disk, where no clone exists. The old rule stays for those (`IsOwnLog`).

Three more faults of this kind:

- Replay evidence lived in the process, so it outlived a failed commit. It is now part of the engine, which a rollback discards.
- A clone that stopped before its first release changed neither version nor digest. The disk now saves its epoch, and restores if a later one has written.
- The gap after a restore ended on the day of the process's start, by the clock saved in the backup. A backup restored three days later listed one day, not four.
  The start is now computed from the confirmed clock and the uptime.
