# Hours without a writable majority made a store look restored

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** With two full disks, each retry of a claim used an epoch. After 2,000, queries got 503.
- **Cause.** An epoch was reused only once a quorum had promised it.
- **Fix.** It is reused while a quorum still can.
- **Cost.** None.
- **Test.** `replica.TestRetriesOfAClaimWithoutAQuorumUseOneEpoch`
