# Import: another lane's file ended a gap

- **Found by** an independent tester (a model).
- **Symptom.** The gap of a row without a time ended when another lane had receipts with the numbers and minutes of its neighbors.
- **Cause.** The hashes of the neighbors omitted the lane, to be independent of `receipt_scope`.
- **Fix.** They include it. Hashes without a lane still match, so stored rejections end as before. The id's layout is unchanged.
- **Cost.** A correction that also changes the lane column, or is imported with an earlier release, can need a manual resolution. The report of a whole day still omits lanes.
- **Test.** `importer.TestAnotherLanesFileDoesNotEndTheGapOfARowWithoutATime`, `importer.TestStretchWithoutLanesFromAnEarlierReleaseIsResolved`
