# One return made every imported day unverified

**Found by** an independent tester (a model), before the release.

**Symptom.** After a recovery from CSV, a till returned `T202502090001`. Every recovered day became unverified for good, where the manual said two.

**Cause.** Only a date between hyphens narrowed the sale's days. The flags were to end when the original arrived, but a till's copy of an imported sale is a duplicate, which linked nothing. `unverified_remedy` named control totals, which do not end them.

**Failed fix.** The only `YYYYMMDD` of the window anywhere in the id narrowed them too. That [flagged wrong days](year-and-number-read-as-a-date.md), and was removed.

**Fix.** Eight digits are a date where the origin's recorded ids have theirs. The sale, sent under the named id, links its refunds and ends the flags. The remedy's text names that step. See [the decision](../decisions/remedy-of-unlinked-refunds.md).

**Tests replaced.** `TestReturnOfAnUndatedIDFlagsOnlyItsSalesDay` expected day 2 for a return of `T0010`, although days 1 to 3 had equal sales: a sale of day 1 gives the same input. `TestDateWithinAnUnknownIDNarrowsTheFlaggedDays` had no till's id in the spelling of the unknown one, so its digits could be a year and a number. It now has 20.

**Tests.** `gateway.TestDateWithinAnUnknownIDNarrowsTheFlaggedDays`, `gateway.TestResentSaleEndsTheFlagsOfAReturnOfAnUndatedID`, `gateway.TestResentOriginalsEndTheFlagsOfUnlinkedRefunds` (900 seeds passed), `importer.TestImportOfTheNamedSaleVerifiesTheDaysOfAnUnlinkedReturn`.

**Open.** Both old inputs still flag days that lack nothing, until the remedy. A second reader (a model) restored them as marked tests: `gateway.TestReturnOfAnUndatedIDFlagsOnlyItsSalesDay` and `gateway.TestDateWithinTheFirstUnknownIDNarrowsTheFlaggedDays`.
No fix was tried, since each input is also that of a sale of another day.
