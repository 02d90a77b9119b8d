# Import: an unchanged file conflicted with an earlier release's reading

- **Found by** an independent reviewer (a model).
- **Symptom.** A POSLog receipt with a count and a weight, imported again after the upgrade, was a conflict. Its message said to import the
  recorded copy again, which was that same file.
- **Cause.** Earlier releases [read an item's last `Quantity`](bug-poslog-weight-replaces-count.md).
- **Fix.** A receipt that has exactly the units of that reading is a duplicate, with a warning. The message of any other conflict gives both copies' totals, and names
  `POST /v1/rejected/resolve`.
- **Cost.** 16 bytes for each receipt. The recorded units stay as they were.
- **Test.** `importer.TestCountAndWeightThatAnEarlierReleaseRecordedIsADuplicate`, `importer.TestRemediesOfAConflictWithAnEarlierReading`
