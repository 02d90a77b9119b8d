# Comparing series of ids removed flags

- **Found by** the author of [that rule](../decisions/series-of-unmarked-ids.md), who marked the first case, and a second developer (both models), who compared each condition with the one that it replaced.
- **Symptom.** After an upgrade, days were exact without a refund, or had a sale twice, where the commit before flagged them:
  1. An import and a till both had plain or dated numbers, but other ones. One later sale of the till was enough.
  2. A till padded the numbers that a watcher had recorded without zeros, and passed for their source.
  3. A till's copy of an imported sale under another plain number was not compared.
  4. A till's ids had the date of the day before. That was learned as a date, and the flag then missed the sale's day.
  5. By reading: a void with lettered ids that 0.5.0 had rejected no longer flagged watched days.
- **Cause.** A shared spelling was taken for a shared source.
- **Fix.** Only a series with letters can be a till's, and a refund's own id must be spelled as the series is. A learned date covers the lag of the recorded ids.
- **Cost.** The nightly upload of plain numbers is a false flag again.
- **Left.** A counter whose digits equal the date on all sales of the refund's day passes for a date.
- **Tests.** `gateway.TestVoidUnderOtherPlainNumbersFlagsTheDayOfAnUnmarkedImport`, `gateway.TestVoidWithLeadingZerosFlagsTheDayOfAnUnmarkedWatchedSale`, `gateway.TestCopyOfAnUnmarkedImportUnderOtherPlainNumbersCountsOnce`, `gateway.TestDateWithinAnUnknownIDFollowsTheLagOfTheRecordedIDs`
