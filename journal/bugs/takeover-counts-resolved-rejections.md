# A takeover counts resolved rejections

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** 12 sales were rejected, entered again under new ids, and resolved. After a takeover they counted twice, in exact ranges: 22,000 cents for 16,000. A replay in another order also swapped a conflict with its id's owner.
- **Cause.** Only `too_old` and `future_time` were judged by the confirmation. `conflict` depends on the log, of which a replay has a part, and `store_closed` and the currency on the catalog. A resolution left no mark, so the lanes proved the day.
- **Fix.** Such a rejection of a lane's line marks its day `OUTSIDE_LANES`, in the batch's commit. A settled day that the replay exceeds stays flagged without a mark too. See [the rule](../decisions/replay-changes-no-settled-day.md) for the options and costs.
- **Test.** `gateway.TestTakeoverFlagsTheDayOfAResolvedRejection`, `recovery.TestRandomTakeoversChangeNoExactDay`.
- **Second fix.** The replay still saved the resolved line, so the tills' totals never agreed, as a second reader (a model) showed. The resolution is now a [shared verdict](../decisions/outboxes-keep-resolutions-and-deletions.md), and a replay rejects the line again.
  `gateway.TestTotalsVerifyTheDayOfAResolvedRejectionAfterATakeover` had emptied the outboxes' doubts, through a helper that tests the mark. It now keeps them. An outbox without the verdict still gives a flagged day with both sales.
- **Tests.** Also `gateway.TestReplayRejectsAResolvedConflictAndNotItsOwner`, `gateway.TestReplaySavesAResolvedLineThatWasSentAgain`.
- **Open.** A second reader (a model) restored the input without verdicts, as the marked `gateway.TestTotalsVerifyTheDayOfAResolvedRejectionAfterALoss`.
