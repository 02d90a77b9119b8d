# A full disk could not end one of two exclusions

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** Of five aggregators, a shard with two healthy replicas took no write.
- **Cause.** Only the erasure of all exclusions needed no free space.
- **Fix.** If a partial erasure fails, all are erased.
- **Cost.** A restart of both survivors then waits for the other excluded replica.
- **Failed attempt.** The first fix compared with the disk, which had no exclusion left at the second erasure. Another tester found that.
- **Test.** `storage.TestOneOfTwoExclusionsIsErasedOnFullDisk`, `storage.TestExclusionsEndOneByOneOnFullDisk`
