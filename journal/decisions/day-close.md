# Closing the day, and booking each amount on one day

## Problem

A day's reserve left at 00:05, so a later upload found no part of its own day and made a multi-day cell. That cell took punctual sales out of
their day and made every range that it crossed partial. A review of the first release measured 41%, 78% and 100% of store-days different from
the till a week later, at 1,000, 3,000 and 16,700 baskets. A day's last refunds also left with their category and hour however few they were.

## Decision

A day keeps its own reserve until its late window ends. What a closed day cannot release is carried to the next day that closes with `k`.
Multi-day pooling, its 24-hour rule and the search for covering spans are deleted. [Privacy](../../docs/concepts/privacy.md) has the rules. The open questions were:

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a late sale listed while it waits for the next close? | As posted late, from the next run | As withheld: at three such sales per store-day, the last three days of a large chain would always be partial. It becomes withheld if a close fails to book it, or its day has no sales, so an all-anonymous store is never a complete zero. |
| A settle with three sales today and no cell today | Book them on the nearest day with sales, even an earlier one | Waiting breaks reconciliation, a cell of their own breaks the threshold, and moving a released cell breaks an exact day twice over. The idle timeout does wait. |
| Is a settled day open until 06:05? | No: a settle closes ended days, and the current one at its end unless it trades again | The first version kept it open. That made "settle, then query after midnight" partial, and broke five restore tests and three conformance scripts, for a day that had no reserve left to use. |
| Is "closed" stored? | Derived from the clock, plus the few early closes | A stored mark would survive the correction of a fast clock. |
| What nets to nothing? | A shopper's cents in the set, across baskets | Cents and units both: nine items with a full coupon would still publish the tenth amount. A per-line rule that keeps counts monotone would deny a cell to every category of negative amounts. So a count can fall when lines are added, and joins take parts until they reach `k`. |
| A refund whose sale is in the breakdown without a category | Its column, or the day cell | The hourly folded cell: an observer who knows the rule learns "this hour, and none of the listed categories", which is a hidden cell. |
| Returners of different days in one batch | No | The total by return day would separate them. |
| Posted lines in the breakdown | In their row, with no category | Left out, the day cell minus the row is their total. The rank test finds this when planted. |
| A restore folding an hour twice | Transactions of the gap days, dated before the restart, leave as day totals | Preventing it needs an acked announcement before each release, a round trip on the live path. The price is that days replayed after a disk loss have no categories. |

## What failed

- **A settle's remainder was disclosed later.** Days were released one by one, and the remainder was then added to a day cell that had gained a
  part in the same run. That hid it until the breakdown, which left it out, showed it. The rank test failed at seed 19. All days are now planned first.
- **An early close at 00:03 left the last hour open** (seed 404).
- **A restore lost a refund.** Refunds of joined days are compared on the last of them, where they absorbed an offline day's refund.
  Daily sums now keep the time of their first refund.
- **A late sale that awaited posting died with the disk and left no gap**, because its day was not withheld. Found by rereading. The summary now names those days.
- The audit first could not attribute a rest of department from which both the reserve and an absorbed part were missing. That was the audit's fault.
- `bench privacy` first measured sales on the feed, and the hourly share seemed to fall by half a point. Most of that was the change of traffic, so the sales
  figures keep their old traffic.

The tests traced lines through amounts, which decisions now depend on, so they trace through unit counts. All of 11 planted bugs were caught.
10,000 histories passed the property test, and 10,000 more the rank test (2,019 with a refund in a breakdown).

## Results

`storesum bench day-close`, and again with `--very-late-share 0.0002`: real processes, 4 stores in 2 zones, 35 days with a change of clocks, seed 1, no settle.
Each run has 140 store-days. Every closed day was complete at every check, each of 93 comparisons covered all sales, and days summed to the total.

| Baskets | Identified | Exact days | Hourly category | Daily category | Refund category | Fewest buyers, both runs | Fewest returners | Very late: exact, posted late |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 85% | 140 | 7.9% | 85.8% | 81.2% | 10 | 10 | 99, 41 |
| 1,000 | 30% | 140 | 0.2% | 58.5% | 1.4% | 10 | 10 | 99, 41 |
| 1,000 | 10% | 140 | 0.0% | 15.6% | 0.0% | 10 | no batch | 99, 41 |
| 3,000 | 85% | 140 | 38.6% | 95.0% | 93.7% | 10 | 10 | 42, 98 |
| 3,000 | 30% | 140 | 7.6% | 85.9% | 81.4% | 10 | 10 | 42, 98 |
| 3,000 | 10% | 140 | 0.1% | 57.6% | 2.6% | 10 | 10 | 42, 98 |
| 16,700 | 85% | 140 | 83.6% | 99.4% | 99.5% | 10 | 10 | 0, 140 |
| 16,700 | 30% | 140 | 61.6% | 97.6% | 97.6% | 10 | 10 | 0, 140 |
| 16,700 | 10% | 140 | 21.5% | 91.5% | 90.7% | 10 | 10 | 0, 140 |

The old and the new fold in memory, on the same 35 days of feed, 85% identified:

| Baskets | Hourly sales | Daily sales | Linked refunds |
|---|---|---|---|
| 16,700 | 83.66% to 83.61% | 99.42% to 99.47% | 83.3% to 99.5% |
| 3,000 | 38.45% to 38.29% | 94.96% to 95.16% | 35.6% to 95.2% |
| 1,000 | 7.64% to 7.60% | 85.34% to 86.04% | 4.3% to 82.2% |

With no late uploads, the hourly shares fall by 0.04 to 0.12 points and the daily ones by up to 0.03. The likely cause is that shoppers with a voided line no
longer count; it was not measured by itself.

## Left open

- With a very late sale on most days, postings join all days. A restore compares joined days together, so replaying one old day cannot clear its gap.
- A void can cancel a sale of a reserve that has exactly `k` shoppers. If nobody else comes, the other sales are posted late.
- A sale for a closed day is listed only from the next run. Until then the day looks exact.
