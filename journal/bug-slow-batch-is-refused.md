# A slow batch with `stores_of` got 503

An independent tester (a model) found it. It was found by reading the code.

- **Cause:** After a lost snapshot, the batch started again only within 2 s of its start.
- **Fix:** It gets three attempts, however long they take.
- **Cost:** None.
- **Test:** `TestSlowBatchIsRepeatedAfterItsSnapshotIsLost`
