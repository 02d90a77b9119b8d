# An unmarked import and a till shared a letter

- **Found by** a developer (a model), by reading.
- **Symptom.** 0.5.0 had imported `T50` to `T519`. The till's void `T7` of `T8` meant one of those sales, and left their day exact.
- **Cause.** Any till's id with the same letters, even the refund's own, made the whole [series](../decisions/series-of-unmarked-ids.md) a till's.
- **Fix.** The upgrade notes the range of each day's late numbers. A day is a till's only once a till has a number in that range or up to 100 above it. That day's numbers then count for the earlier ones, so nightly uploads stay exact.
- **Rejected.** Deleting the exception: a replay under 0.5.0 makes every record late, so one refund of another store's sale would flag a window in each store with totals and a recent takeover. Comparing the count of digits misses `T7010` beside `T5010`.
- **Cost.** If a till has not continued its late days, as after it was renumbered, a refund of an unknown id flags them.
- **Assumption.** Two sources whose numbers overlap or adjoin are one. If they are not, the till mostly meets a recorded id, which is a `conflict`. A till that counts in the gaps of an import's range, or just above it, does not.
- **Tests.** `gateway.TestVoidUnderOtherNumbersOfOneLetterFlagsTheDayOfAnUnmarkedImport`, `gateway.TestTillOwnsALateDayOfLetteredIDsOnlyIfItContinuesItsNumbers`, `gateway.TestTillContinuesEachNightlyUploadThroughTheNext`.
