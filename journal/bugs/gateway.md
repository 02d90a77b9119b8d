# Bugs: Gateway ingest

## Commands exhaust gateway memory

**Concurrent commands took gigabytes of a gateway's memory.**

- **Found by** an independent tester (a model).
- **Symptom.** 40 malformed bodies of 1 MB for `POST /v1/rejected` peaked at 1,588 MiB. Now 222.
- **Cause.** Only transactions passed admission, and a decoded list is up to 35 times its text.
- **Fix.** Every route reads its body through the same admission. Commands over 4 KiB are decoded and served 1 MiB at a
  time.
- **Considered.** The first test counted buffered bytes, which were never the problem. It now counts the commands in
  progress.
- **Cost.** Large commands wait for each other.
- **Test.** `server.TestOnlyOneLargestCommandIsInProgress`

## Day over cell limit

**Gateway: day over cell limit.**

- **Found by** an independent tester (a model). A day with over 262,144 cells made the gateway unable to read its own
  state.
- **Cause.** Only the reader had the limit.
- **Fix.** An hour that would take the cells of the breakdown leaves as one cell, and the cell store refuses a larger
  day. Retracted cells do not count: at first they did, and the
  adoption that follows a `--rebuild` of an affected directory failed.
- **Cost.** Those hours lose their categories by hour.
- **Test.** `internal/gateway`: privacy.TestDayStaysWithinTheCellLimit.

## Failed fsync confirms unwritten sales

**Gateway: failed fsync confirms unwritten sales.**

- **Found by** an independent tester (a model). After a failed fsync and a failed rollback, the retry got 200 for sales
  that were not on disk.
- **Cause.** Recovery accepted the cached records after one more fsync, which writes nothing: Linux marks the pages
  clean.
- **Fix.** Recovery writes the finished commits above the high-water mark again before it syncs, and then advances the
  mark.
- **Cost.** One write a record of that tail, at a start after a crash.
- **Test.** `internal/gateway`: TestRetryAfterAFailedSyncAndRollbackIsDurable.

## Long shopper ids block tills

**Long shopper ids made tills wait.**

- **Found by** an independent tester (a model).
- **Symptom.** Behind 96 sales with numeric ids of 1 MB, a one-line request waited 9.2 s. Now 0.1 s.
- **Cause.** `shopper` had no limit, and regular expressions ran on it under the gateway's lock.
- **Fix.** A limit of 1,024 bytes. That alone would allow the same bytes in more lines, so the patterns also skip ids
  over 64 bytes.
- **Cost.** A sale with a longer id is rejected as `invalid`.
- **Test.** `server.TestTransactionIsAcceptedAtEachLimitAndRejectedPastIt`

## Raised retention blocks replaced gateway

**After `hourly_retention_days` was raised, a replaced gateway never synced.**

- **Found by** an independent tester (a model).
- **Symptom.** Every push was refused as invalid.
- **Cause.** The gateway sends back the expired days that it adopted, and they were judged by the current setting.
- **Fix.** They are accepted if the shard has the day expired, or if it is past the lowest retention ever. A replica with the same digest keeps its hours. Peers get such days from storage, not from the cache.
- **Cost.** Raising the setting needs catalog format 4. A raise by an earlier release is not recorded: after a loss of all central disks without a backup, the refusal names the chain file's `earlier_hourly_retention_days`. Before that key, the setting had to be lowered and raised again, which expired hours.
- **Tried and rejected, for that case.** After the loss, only the gateway's block says that the day had expired. Trusting it would let any store's certificate end the hourly queries of its whole shard.
- **Test.** `storage.TestAdoptedExpiredDayIsAcceptedAfterRetentionIsRaised`, `storage.TestEmptyReplicaAcceptsDayThatAnEarlierRetentionExpired`, `storage.TestGatewayCannotExpireChangedDayWithinRetention`; `storage.TestEmptyReplicaAcceptsDayThatAnUnrecordedRetentionExpired`

## Rejection during release crashes gateway

**A rejection during a release could crash the gateway.**

A model found it, in one of 100 seeds of a random load. The gateway exited with a nil pointer. No saved sale was lost.

- **Cause:** A batch that rewrites the rejected list clears `ingestMutex` during its commit. A release whose unlocked step ended in that moment read the field without the lock.
- **Fix:** The step keeps the mutex in a local variable.
- **Cost:** None.
- **Test:** `gateway.TestStepMayEndWhileATillCommitsTheRejectedList`

## Rupiah store stops recording

**Gateway: rupiah store stops recording.**

- **Found by** an independent tester (a model). A store that trades in rupiah rejected every sale from day 106.
- **Cause.** The limit on its amounts assumed that 65,535 stores each reach it.
- **Fix.** The limit is 2^53, about 70 years of that store, and a query whose sums could overflow is refused. A limit by
  the chain's size was rejected: it would fall when stores are added.
- **Cost.** An earlier aggregator refuses a store above its old limit. 2,400 such stores cannot be summed in one query
  after 8 to 15 years (computed).
- **Test.** `internal/gateway`: TestRupiahStoreRecordsForTenYears, query.TestLargeSumsAreExactOrRefused.

## Slow batch is refused

**A slow batch with `stores_of` got 503.**

An independent tester (a model) found it. It was found by reading the code.

- **Cause:** After a lost snapshot, the batch started again only within 2 s of its start.
- **Fix:** It gets three attempts, however long they take.
- **Cost:** None.
- **Test:** `TestSlowBatchIsRepeatedAfterItsSnapshotIsLost`

## Utc offset 24 fails batch

**Gateway: utc offset 24 fails batch.**

- **Found by** an independent tester (a model). A rejected line with the offset +24:00 failed its batch with 503 at
  every retry.
- **Cause.** `time.Parse` accepts that offset, and `MarshalJSON` does not.
- **Fix.** The line is `invalid`, as RFC 3339 has it.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOffsetOf24HoursIsInvalid.
