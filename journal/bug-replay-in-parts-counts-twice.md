# A replay in parts counted its last part twice, beside a cancellation

The fault checker found it with seed 701, also in commit 2bed0dd. After a whole replay, a store's sales and refunds were both too high by one amount. Net sales were right.

- **Cause:** The disk first lacked some adopted refunds. That shortfall was smaller than the guessed cancellations, so it was [booked as both sales and refunds](bug-replayed-void-changes-net-sales.md).
  The rest of the replay then counted in full, and only control totals took the offset back.
  If the missing part was a sale and an equal return, the offset was not recorded at all, so the day became exact with both counted twice.
- **Fix:** Each run computes the whole offset again, from the sum of the excesses since it began. Parts then give the offset that one replay gives.
- **Cost:** The checkpoint's margins have the field `excess`. An earlier release's offset lacks it, and is taken back at the day's next excess.
- **Wrong guess:** The first test left out a sale with exactly the voided sale's amounts. The day's sums then equal the adopted ones when the void arrives, so the replay refunds it.
  That is the replay's guess about a void, not the offset, and is unchanged.
- **Test:** `gateway.TestRestOfAReplayCountsOnceBesideACancellation`, `TestVoidOffsetOfAnEarlierReleaseStaysUntilControlTotals`
