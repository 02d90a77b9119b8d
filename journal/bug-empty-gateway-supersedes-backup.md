# An empty gateway superseded the backup's history

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** `verify --backup` passed with three days missing, and the next backup deleted their only copy.
- **Cause.** Both compared only versions, and the new history had higher ones.
- **Fix.** Both treat a later first recorded day as lost data, and the backup keeps its state. After a restore the gateway adopts the history that starts earlier.
- **Second symptom.** Restored one at a time, each replica fetched the new history from its peers, so the restore had no effect. A running gateway also overwrote the backup's days with the epoch that the unrestored replicas had granted it.
- **Second fix.** Invariant R4 in `replica/fork.go`: the restored replica keeps its state and stays unready for that store, and a push needs an epoch that was granted over that state.
- **Faults of that fix**, found by another tester. A history at exactly the backup's head counted as merged, so entries now carry the digest. A repair from a peer's cache deleted days before the replica had read its own manifest, so it now reads that first.
- **Cost.** Such a store has no quorum from the second restore until the last, and barriers of its shard take 200 ms on a restored node. No exclusion commits meanwhile. A gateway of bba488e cannot tell the histories apart, and is refused until its upgrade. Each entry between peers has 9 more bytes.
- **Tried and rejected.** A refusal in `replace-gateway`: a gateway also starts empty without that command. Giving the backup's state a higher epoch: one restored node would delete the acked days of the new history, which no backup has. Joining both histories centrally: two replicas could write different states under one head. Taking the promise alone as the sign of a backup: an old disk adopts it too, and would never catch up.
- **Test.** `cases.TestBackupKeepsHistoryThatAnEmptyGatewaySuperseded`, `cases.TestGatewayWithANewHistoryAdoptsTheRestoredOne`, `cases.TestRollingRestoreReturnsHistoryThatAnEmptyGatewayLacks`, `cases.TestRollingRestoreReturnsDaysThatARunningOldGatewayDiskLacks`, `cases.TestRestoreOfOneReplicaDeletesNeitherHistory`, `cases.TestEarlierGatewayCannotReplaceARestoredHistory`, `replica.TestRestoredReplicaComparesTheDigestsOfEqualHeads`, `replica.TestFirstRepairCannotDeleteADayOfTheBackup`
