# Distant sites refused edits with no fault

- **Found by** an independent tester (a model).
- **Symptom.** With six aggregators in three sites 270 ms apart, `cluster apply` ended with "no quorum has confirmed the catalog within 30s".
- **Cause.** The command reads from several members, each read is a round, and a preempted proposer started again within 400 ms, before its rival could finish.
- **Fix.** A request defers to a round in progress; see [the decision](../decisions/register-recovery.md).
- **Wrong guess.** My first test required only one of six reads to finish, which the old rule also achieved.
- **Test.** `simulation.TestConcurrentReadsFinishAtDistantSites`
