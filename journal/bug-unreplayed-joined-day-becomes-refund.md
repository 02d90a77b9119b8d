# The sales of an unreplayed joined day also count as refunds (fixed later)

- **Found by** the fault checker with seed 814. After a disk loss and a replay, a store's refunds were 1,012,544,873 cents too high, with sales and footfall right. It depends on timing: two reruns of the seed passed.
- **Cause.** The day before the replay's first had 5 sales of exactly that sum, which were posted late, so it was compared together with the next five days. Those had 5 replayed cancellations of a slightly larger sum. `computeVoidOffset` took the shortfall for cancellations that the lost gateway had refunded. The replayed days are a gap, which the checker cleared.
- **Earlier release.** The test fails in commit 2bed0dd too, where a replay of the omitted day then [counts twice](bug-replay-in-parts-counts-twice.md). Now that replay corrects the sums.
- **Wrong guess.** That a refund counted twice. The cells by return date were right before the disk loss.
- **Rejected, by reading.** No offset while a joined day has no quarantined transaction. A joined day may have had no transactions, and a whole replay would then lose its offset, and so its [right net sales](bug-replayed-void-changes-net-sales.md).
- **A fix needs** to tell a joined day that awaits its replay from one without transactions, although neither has a cell.
- **Test.** `gateway.TestReplayThatOmitsAJoinedDayAddsNoRefund`, expected to fail
- **Later.** The marked test passes since [the signed balance](signed-balance.md) replaced these rules.
