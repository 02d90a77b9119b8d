# Hours without a writable majority made a store look restored

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** With two full disks, each retry of a claim used an epoch. After 2,000, queries got 503.
- **Cause.** An epoch was reused only once a quorum had promised it.
- **Fix.** It is reused while a new one would gain no voter.
- **Failed attempt.** Reusing it while a quorum still could promise it counted a full disk as a voter. Another tester found that the claim then stalled.
- **Cost.** None.
- **Test.** `replica.TestRetriesOfAClaimWithoutAQuorumUseOneEpoch`, `replica.TestClaimUsesANewEpochIfAPeerCannotVoteInThisOne`
