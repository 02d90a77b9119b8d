# A journal that is named long before its first receipt, or at midnight, succeeds none

**Found by** an independent tester (a model). A case of [dated names](dated-names-succeeded-no-missing-journal.md).

**Symptom.** With names such as `journal_20250204_0002.csv`, one file was archived in a downtime. Each later day had the right amounts and a flag.

**Cause.** Without lanes, four digits can be a till's number. The attempt for dated names compared times as strings, so its range was empty before 01:00, and it allowed only one hour.

**Open.** That attempt is reverted. A wider range was not tried, since it would [take more tills' numbers for times](till-number-was-taken-for-a-time.md).

**Test.** Expected to fail: `watch.TestNameWithTheDateOfItsReceiptsSucceedsAMissingJournal`.
