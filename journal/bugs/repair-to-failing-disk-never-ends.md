# A repair to a failing disk never ended

- **Found by** an independent tester (a model).
- **Symptom.** The target could save no cells. After 90 s the second spare was unused, and no shard counted as blocked.
- **Cause.** Only a target's silence cancelled a move.
- **Fix.** So does its report of a failing disk.
- **Test.** `repair.TestRepairToAFailingDiskIsCancelled`
