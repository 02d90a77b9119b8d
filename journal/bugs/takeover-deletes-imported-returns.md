# A takeover deleted imported transactions

- **Found by** an independent tester (a model).
- **Symptom.** Returns that were imported into days with lanes, verified and acked, fell from 36,000 cents to 0 after a takeover, on exact days. Sales that were imported offline vanished.
- **Cause.** `hasLaneEvidence` took the outboxes for every source, so the negative balance was released.
- **Fix.** Such days are [marked](../decisions/sources-outside-lanes.md), and history is saved only once the mark is off the disk.
- **Tried and considered.** A prototype that marked the day in the same commit as the history still lost an offline import.
- **Test.** `gateway.TestTakeoverKeepsImportedReturns`, `gateway.TestTakeoverFlagsTheDayOfAnOfflineImport`, `gateway.TestResubmissionIsASourceOutsideTheLanes`
