# Which doubt the page marks

## Problem

The first view includes today. An open day removes the bounds of every figure with it, and each such figure had ≈. Each hour of the heat map had ≥, because the sales without an hour may belong to it.
A model's trial counted 118 ≈ and 234 ≥, and the same ≈ on a nearly exact figure and on one 35 times too low. The weekly card had nine numbers and no currency, and a phone had 470 px above the first figure.

## Decision

The banner and the cards' "so far" state an open day once. A figure without bounds keeps its sign where the page has evidence that the doubt can be large; [the manual](../../docs/reference/dashboard.md#signs) lists the cases.
Figures with bounds keep the rule of 2%, apart from the heat map's hours. No change gains a color, exports are unchanged, and *Show details* restores every sign and the earlier cards.

| First view of the demo, on a Sunday afternoon | ≈ | ≥ |
|---|---|---|
| Before, on the earlier demo | 118 | 215 |
| With *Show details*, which has the earlier rules and two more cards | 123 | 231 |
| The rule for the heat map's hours alone | 123 | 0 |
| All rules | 27 | 0 |

Of the 27, 7 are on returns, which an open day holds back. The other 20 are on the four smallest departments, since the folded 49,858 exceeds a tenth of each. *Today* has 58, and last week against last year has none.
The Sales card has 2 numbers in place of 5. On a phone, the first figure is 259 px from the top in place of 539: the cards precede the banner unless it names a problem, and four controls are behind *Options*.

| Rejected, by reasoning | Why |
|---|---|
| No sign without bounds, ever | A region with a third of its stores offline would look final. |
| Ask for the doubtful stores' own sizes | That request changes with each outage. One for the 200 largest stores serves every view of a tab, and any other store has at most 0.5% of the sales. |
| Compare folded sales with the table's total, 0.5% here | That removes the 20 signs, but a small department can be wholly folded until its day closes. |
| A `_sound` figure in the card | It is another number than the one that the tills will report. |

## What failed

- The first rule counted a store with resent sales as in doubt on every day, because the reply does not date them. One store of 12 then left 89 ≈ and 19 ≥. Those sales are in the totals and the folded row, and comparisons omit their day, so the rule for folding covers them.
- The first rule treated every change beside an open day as fair. An older test has a store whose earlier side is 224 with a bound of 344. So a change keeps its sign if that side is over a tenth wide, and in a store's row over fewer than 7 days.
- The days in the share first ended on the latest day with data. If every store had stopped at midnight, no day was in doubt. They now end today.
- Store-days first counted equally, since the page had no sales by store. A tester's review showed that a web shop with half of the sales could miss a day of a week without a sign on the total, in any chain from 15 stores. Large stores now count by their sales. The page requests those once an hour, only if the count alone would remove a sign, and keeps the sign until they arrive. The storm benchmark does not send that request.

## The demo's last year

A whole year would take about 20 times as long. The demo replays last week and this one a year earlier, 8 to 14 more days, and the chain is closed in between.
Its four largest stores have 8,000 baskets a day in place of 16,700, which pays for those days: 1.33 million transactions against 1.39 million, in 53 s against 54 s (one run each, two cores of a loaded machine).
Returns follow their sales by days, so both years' returns are still building up, and their changes are +30 to +45%.
