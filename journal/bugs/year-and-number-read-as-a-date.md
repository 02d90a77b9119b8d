# A year and a receipt number were read as a date

**Found by** an independent tester (a model), before the release.

**Symptom.** A till returned `100220250205`, receipt 205 of the imported 10 February. That day stayed exact without the refund, and 5 February was flagged.

**Cause.** The [search for a date anywhere in an id](return-without-a-date-flags-every-imported-day.md) found `20250205`. Its estimate of 3 false matches in 10 million assumed random digits, but many ids have the year.

**Fix.** The search is removed. Only a date between hyphens narrows the days.

**Rejected.** Excluding a year that ends `DDMMYYYY` or `MMDDYYYY` misses `INV20250205`, a year and a running number.

**Later.** A date elsewhere counts again, but only [where the till's recorded ids have theirs](../decisions/remedy-of-unlinked-refunds.md).

**Test.** `gateway.TestAmbiguousDateWithinAnUnknownIDNarrowsNoFlaggedDays`.
