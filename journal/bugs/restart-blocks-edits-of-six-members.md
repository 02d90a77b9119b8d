# With six aggregators, a restart ended all edits and repairs

- **Found by** an independent tester (a model).
- **Symptom.** One of three sites was lost, and a survivor restarted. `revoke-token` failed with "no quorum" although four nodes were ready. With one node dead and two restarts, the dead one was never replaced.
- **Cause.** A restarted member needed a majority of all members among its ready peers, which is one more than intersection needs when their number is even.
- **Fix.** Half is enough; see [the decision](../decisions/register-recovery.md).
- **Why no test saw it.** The simulation had at most five members.
- **Test.** `simulation.TestRegisterCommitsAfterRestartsBesideDeadMembers`, `simulation.TestRegisterHoldsWithSixAndNineMembers`
