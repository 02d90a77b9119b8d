# A till's copy of an imported void counted again

- **Found by** an independent tester (a model).
- **Symptom.** With lines, it was a second refund. If its sale was a conflict, the void was one too, and agreeing totals did not end the gap.
- **Cause.** Only voids that waited for an original were compared with the imported ones.
- **Fix.** A void with lines and no original waits too if an imported void has its second, or its minute and amount. The tills' transaction count removes it, and also a conflicting void that has no recorded original.
- **Rejected or failed.** Counting it as a duplicate at once: a time proves no identity. Turning the conflict into a waiting void: it would no longer follow its sale through a resubmission with a suffix.
- **Test.** `importer.TestTillsCopyOfAnImportedVoidCountsOnce`
