# With one failed disk, a 5 s restart of another node stopped writes (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** No ack until the disk worked again. A full disk did the same in a chain that had ever had a second gateway.
- **Cause.** The faulty node committed an exclusion and could not erase it, so its peer stayed bound.
- **Fix.** A node proposes an exclusion only after a save of its state without the set has succeeded, which is the write that will erase it. A spare file makes that erasure need no space. Open: a disk that fails or hangs during an exclusion. Its set may be on the disk, and a restart would rely on it.
- **Why that stays open.** The node is alive, so it could tell its peer to ignore the set. The exhaustive search loses a write under that rule (`replica.TestSearchFindsBrokenExclusionRules`, "a failed disk keeps its set"): B and C ack, A restarts on its disk, which has lost nothing, and B on an old one. Both then show the set, exactly as after a restart of two intact survivors, which must not wait for C. The rule is safe only if a hung disk counts as a lost one, which is a weaker promise, or if no set is ever saved, which makes that restart wait. `status` names the disk, and a restart on an empty one ends the wait.
- **Suspected, and no bug.** The test save of an unchanged state writes no file. It is still the very operation that erases a set whose save then fails.
- **Cost.** One more fsync before an exclusion. Beside a faulty disk there is none, so a restart then waits for the dead node.
- **Tried and rejected.** Judging by the last write: on an idle node the first failure is the save of the set.
- **Test.** `simulation.TestRestartBesideFailedDiskDoesNotStopWrites`, `storage.TestExclusionIsErasedOnFullDisk`; `simulation.TestWritesResumeWhenDiskFailsDuringExclusion`, expected to fail
