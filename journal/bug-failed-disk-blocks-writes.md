# With one failed disk, a 5 s restart of another node stopped writes (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** No ack until the disk worked again. A full disk did the same in a chain that had ever had a second gateway.
- **Cause.** The faulty node committed an exclusion and could not erase it, so its peer stayed bound.
- **Fix.** A node proposes an exclusion only after a save of its state without the set has succeeded, which is the write that will erase it. A spare file makes that erasure need no space. Open: a disk that fails or hangs during an exclusion. Its set may be on the disk, and a restart would rely on it.
- **Cost.** One more fsync before an exclusion. Beside a faulty disk there is none, so a restart then waits for the dead node.
- **Tried and rejected.** Judging by the last write: on an idle node the first failure is the save of the set.
- **Test.** `simulation.TestRestartBesideFailedDiskDoesNotStopWrites`, `storage.TestExclusionIsErasedOnFullDisk`; `simulation.TestWritesResumeWhenDiskFailsDuringExclusion`, expected to fail
