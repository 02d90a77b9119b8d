# The upgrade took a late till for an import

**Found by** an independent tester (a model), before the release.

**Symptom.** A store that had never imported had plain receipt numbers, control totals and one late sale a day. After the upgrade, a return of an unknown receipt made all those days unverified for good.

**Cause.** One late record of a derived form marked its day as possibly imported.

**Fix.** A verified day is importable only if most records of one lane and id form arrived late. A day that was unverified stays importable.

**Cost.** A few imported receipts among a till's timely ones of the same lane and form now count as the till's.

**Open.** A till that uploaded plain numbers nightly leaves the same log as an import. Taking the series for its own [hid a lost refund](series-of-ids-removed-flags.md), so both are flagged, and the second test is marked.

The [rule on numbers](import-and-till-share-a-letter.md) was not extended to plain ones: two sources that both count from 1 overlap by chance, and the marked test's till does not continue its numbers.

**Tests.** `gateway.TestOneLateSaleMakesNoUnmarkedImport`, `gateway.TestNightlyUploadOfPlainNumbersIsNoUnmarkedImport`.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
