# A takeover counts resolved rejections

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** 12 sales were rejected, entered again under new ids, and resolved. After a takeover they counted twice, in exact ranges: 22,000 cents for 16,000. A replay in another order also swapped a conflict with its id's owner.
- **Cause.** Only `too_old` and `future_time` were judged by the confirmation. `conflict` depends on the log, of which a replay has a part, and `store_closed` and the currency on the catalog. A resolution left no mark, so the lanes proved the day.
- **Fix.** Such a rejection of a lane's line marks its day `OUTSIDE_LANES`, in the batch's commit. A settled day that the replay exceeds stays flagged without a mark too. See [the rule](../decisions/replay-changes-no-settled-day.md) for the options and costs.
- **Test.** `gateway.TestTakeoverFlagsTheDayOfAResolvedRejection`, `recovery.TestRandomTakeoversChangeNoExactDay`.
- **Open.** The replay saves the resolved line, so the day is flagged with both sales, and the tills' totals differ by it: 500 cents and one basket in `gateway.TestTotalsVerifyTheDayOfAResolvedRejectionAfterATakeover`, which a second reader (a model) added and marked.
  A fix needs the resolution in the outboxes, which [the rule](../decisions/replay-changes-no-settled-day.md) did not build.
