# Writes wait although a majority is up (open)

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** C is cut off for 3 s, A dies and C returns. B and C answer, and ack nothing.
- **Cause.** B is bound to {A, B} until A confirms that it no longer relies on that.
- **Fix.** None is possible in this fault model. Suppose B and C ack while A is only cut off; B then loses its disk, and C dies. A cannot tell that from a plain restart of B during the exclusion, which it must serve, so it answers without the write. Leases need clocks. A record on the disk of B is what an old disk lacks.
- **Cost.** Stores keep recording. Starting or replacing A ends the wait, and `status` names it.
- **Tried and rejected.** Dropping exclusions removes this wait, but makes every restart beside a dead node wait.
- **Test.** `simulation.TestWritesResumeWhenExcludedReplicaReplacesDeadSurvivor`, expected to fail
