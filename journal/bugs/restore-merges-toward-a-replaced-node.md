# A restore merged its shards toward a replaced node

- **Found by** an independent tester (a model), before the change that caused it was released.
- **Symptom.** A repair, a backup, a second repair, and a restore. Every shard then merged its current replicas with those of the backup, one of which was dead. A merge cannot be cancelled, so the chain stayed unavailable.
- **Cause.** `cluster recover` signs the backup's placement, in case no bundle has it. The bundles had its successor. An adoption took any change of the signed placement for an independent move.
- **Fix.** The header names the head under which a copied placement was committed. A higher number under that head replaces it, as it would have without the header. `cluster recover` applies the same rule to a running quorum, and to a fork that has signed the successor. I missed the fork at first; 0.5.0 failed there too. The [handover](../decisions/shard-handover.md) still protects every copy.
- **Rejected.** Comparing only the numbers would drop the joint quorum for a signed move that an old disk outranks. Not signing the copy would lose a repair that only the backup has.
- **Tests.** `cases.TestRestoreOfBackupFromBetweenTwoRepairs`, `signed.TestOnlyALaterPlacementOfItsSourceSupersedesACopy`, `signed.TestRecoverMergesNoCopyWithItsSignedSuccessor`
