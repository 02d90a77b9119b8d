# A watched receipt counted beside its till's copy

**Found by** a developer (a model), while writing the seeded test of two sources.

**Symptom.** A till posted its sales, and a relay watched the same till's journal. Each sale counted twice on an exact day. A till's void of a watched sale was lost without a flag.

**Cause.** The log took a watcher's ids for a till's, so nothing compared them.

**Fix.** The log marks them. A day with more pairs of equal times and amounts than chance explains is unverified, and a refund of an unknown id flags the watched days. See [the decision](../decisions/derived-ids.md).

**Wrong guess.** The first seeded test passed for these two sources whatever the code did, because all its days preceded the gateway's start and were flagged. Its check that a history without an overlap ends exact showed that.

**Tests.** `gateway.TestWatchedCopiesOfATillsSalesFlagTheirDayUntilTotalsAgree`, `gateway.TestBusyLanesOfTwoOriginsAreNoCopies`, `gateway.TestTillsVoidOfAWatchedSaleIsAGap`, `importer.TestReceiptFromTwoSourcesCountsOnceOrIsFlagged`.

**Open.** A few anonymous copies hide among the chance pairs of a busy store: of 1,000 receipts with five prices, 30 copies are noticed and 2 are not. Two lanes that sell the same in one second give the same lines, and flagging each such pair would flag every day of that store.

**Refuted in part** by a second developer (a model): the lines are not the same, since a copy's id mostly ends in the same receipt number. Pairs that share it are now counted too, and the 2 copies are noticed (`gateway.TestFewWatchedCopiesInABusyStoreFlagTheirDay`). The argument stands for unrelated ids, such as UUIDs. `gateway.TestFewWatchedCopiesUnderOtherNumbersFlagTheirDay` is marked.

**Measured.** The marked test's day has 9 pairs, of which chance predicts 6.6. A day of `gateway.TestBusyLanesOfTwoOriginsAreNoCopies`, which has no copy, has 10, of which it predicts 6.8. So no threshold on the pairs separates them.
