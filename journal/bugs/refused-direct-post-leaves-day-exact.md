# A refused direct post leaves its day exact

- **Found by** an independent tester (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A till that was not moved to a relay gets 409 for each batch. The lanes prove its days, which are exact without its sales.
- **Cause.** `commitQueue` drops such a batch before `addFailedBatches`, and `markDowntimes` skips days with lanes.
- **Considered, not built.** Treating it as a failed batch, and giving those days the mark of a source outside the lanes. That mark makes a version at once, which would time the first refused basket, so it must wait for a release. A batch that is then sent through a relay would leave a false flag.
- **Tests.** `gateway.TestRefusedDirectPostFlagsItsDay`
