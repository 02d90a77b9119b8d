# A row without cells was 0 although a store had not sent its days

An independent tester (a model) found it. A category that only an offline store sold was 0, with bounds 0 to 0. In the same way, an export showed a silent store as 0.00 and -100% beside the note "Not received".

- **Cause:** The state of an empty side came from the counts of compared hours, and a wholly missing store-day is in no count.
- **Fix:** Coverage lists each selected store's missing and silent days as caveats, and an empty side is null if one applies to its row. Counting missing hours in the scan was rejected: it reads neither unavailable stores nor days before the first cell, and it would change the records that peers exchange.
- **Cost:** More nulls. The caveats are computed only for a result that has an empty side.
- **Test:** `TestRowWithoutCellsIsZeroOnlyIfEveryStoreHasSentItsDays`, `TestSilentDayWithoutCellsIsNotZero`
