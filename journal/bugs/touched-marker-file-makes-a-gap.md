# A touched marker file made each day a gap

- **Found by** an independent tester (a model), before the release.
- **Symptom.** An export job ran `touch export.done` in the watched directory. Each such day was `rejected_transactions`.
- **Cause.** The fix of [a truncation between two listings](truncation-between-two-listings.md) took each modified empty file for a journal. Its author saw the case, and added only an upgrade step.
- **Fix.** For a file that has had no receipt, the record keeps those times. They become a gap at its first receipt, which a marker never gets.
- **Cost.** Until then, the days of a journal that was written and truncated unseen are exact. Its name, size and times equal those of a touched marker, so a flag for one would flag the other's ordinary days. The rule now [applies only to files that may be markers](truncation-of-a-file-without-a-receipt.md).
- **Test.** `watch.TestTouchedMarkerFileMakesNoGap`.
