# A crash forgot that a confirmed late upload had made its day withheld

- **Found by** an independent tester (a model).
- **Symptom.** 30 late sales got 200 during a checkpoint, and the gateway crashed. Their day was exact without them until the next release.
- **Cause.** A batch that arrives during a slow step commits the log without a version, so its listing was only in memory.
- **Fix.** That commit logs the newly listed days, and recovery lists them unless a later version follows.
- **Rejected.** Deriving the days at recovery: the log does not tell history from a single late sale, which a listing would time. Delaying the reply until the next version: the correction of a rejection would still be durable without the listing.
- **A wrong guess.** My test first failed for another reason: its hook never ran. The hook matched a file name's prefix, and temporary files start with `staging-`. So `TestTransactionsDuringReleaseSurviveEveryFailure`, which shares it, had been sending no batch. Both now fail unless the hook runs. The older test then needed to accept a refused batch that is saved whole, since a write can fail after the log's fsync.
- **Test.** `gateway.TestCrashKeepsTheListingOfABatchDuringACheckpoint`
