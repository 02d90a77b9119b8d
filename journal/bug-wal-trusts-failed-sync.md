# A restart after a failed fsync could lose later writes of that replica

- **Found by** a model, looking for the gateway log's bug elsewhere.
- **Symptom.** In a test with Linux's semantics, version 1 was durable after version 3 was synced.
- **Cause.** The failed pages stay readable but clean, so replay took them for durable, and the sync at the start did not write them.
- **Fix.** A start writes the frames of the last sync again. On a file system that refuses even that for lack of space, it starts without.
- **Cost.** One small write at a start.
- **Test.** `storage.TestRestartAfterFailedSyncLosesNoLaterWrite`
