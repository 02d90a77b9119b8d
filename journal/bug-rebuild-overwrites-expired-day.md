# A restore overwrote the acked sales of an expired day

- **Found by** an independent tester (a model). The day fell from 11,200 to 6,400 cents, and then verified.
- **Cause.** The fold saw an expired day as empty, and wrote an absolute day cell.
- **Fix.** It sees the day cell, and the day's transactions leave as totals that add to it. A lasting gap was the first plan, but the gateway has the sales.
- **Cost.** None.
- **Test.** `gateway.TestUnreleasedSalesAddToAnAdoptedExpiredDay`
