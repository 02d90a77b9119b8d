# A void that was resolved under 0.5.0 counts twice, under a flag (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Voids with lines were rejected under 0.5.0, as conflicts or as voids of voids, and were entered again and resolved. After the upgrade and the deletion of the other record, a relay repeats them. They are saved as refunds, on a flagged day.
- **Cause.** 0.5.0 kept no trace of a resolved entry, so the [rule for repeated voids](repeated-delivery-saves-a-void-that-was-a-conflict.md) has nothing to match.
- **Why it is open.** As for [other conflicts](conflict-resolved-before-the-upgrade-counts-twice.md), the copy may be a valid line's only delivery, so dropping it could lose a refund. No change was tried.
- **Test.** `gateway.TestCopyOfAVoidThatAnEarlierReleaseResolvedIsNotSaved`, marked as expected to fail. It has the conflict only.
