# After a takeover, refused returns flag no day of originals that arrive later

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A lane is cut off with 12 confirmed sales. Their returns are posted without a lane on the next day, and refused. After a takeover the lane delivers, and the sales' day is exact with 0 of 1,200 cents of refunds. A Go test showed the same after damage to `rejected`.
- **Cause.** A lost entry held only the days that were gaps at its loss. The day of an unknown original is none.
- **Fix.** A day that gains a transaction joins the lost or evicted gaps of the correction window after it, at the next release. On a proven day, each saved sale or return is a gain. On an unproven one, only more sales than the adopted cells are, so a replay flags nothing.
- **Rejected,** not built. Sharing the possible days of such an entry with the outboxes for good: a takeover would flag the whole window, and damage would still lose them. Joining each `missing_lane` day at the adoption: that flags a day without a new sale, and misses a backdated one.
- **Wrong guess.** Comparing the sums only when a day becomes proven. By reading, an unproven day can release its gain, which a second takeover then adopts.
- **Cost.** While such a gap lasts, an unrelated late sale of the window before it makes its day a gap until the later day's `transaction_count` agrees. After a takeover, so does a sale that the adopted version lacked. The unreleased format of `rejected` gains `late_original_days`.
- **Test.** `gateway.TestLateOriginalOfALostRefundIsAGap`
- **Still open.** If the lost entry is a void, and totals without `transaction_count` end its day's gap before the original arrives, nothing flags the original's day: `gateway.TestLateOriginalOfALostVoidIsAGapAfterTotalsWithoutACount`. No fix was built. Keeping each lost day until its count agrees would flag the late sales of stores that send only amounts.
