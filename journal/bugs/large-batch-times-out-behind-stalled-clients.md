# A large batch times out behind stalled clients

- **Found by** CI: `cases.TestLargeAndStalledBatchesDelayNoTill` failed once, after 32 s, where it usually takes 22 to 25. The report had no message, because parallel tests' output was interleaved and cut.
- **Symptom.** A valid large batch gets 503, or a reset connection, although every client before it is cut off in time. Nothing is lost.
- **Cause.** A request waited 30 s for its memory. Stalled senders hold theirs for 10 s. Stalled readers hold theirs for 20 s, not the 10 that were assumed: at the first deadline, the [retried write](../decisions/stall-timeouts-and-send-buffers.md) finds space in the send buffer. If all three senders are admitted before the readers, the waits add up to just over 30 s. In any other order they overlap.
- **Wrong guesses.** CPU contention, and the memory limit. Over 100 runs passed, some on oversubscribed cores, with waits of at most 23 s and peaks of at most 672 MiB in the 30 that were measured. With that order forced, the first run failed. That CI had the same order is inferred from its 32 s.
- **Fix.** The timeout is derived from the stall timeout, and is twice the sum of both waits: 60 s. The fault test is unchanged. `.ci/run` now prints only the output of failed tests.
- **Not built.** A timeout that each release renews. It needs an overall limit too, so it would only refuse earlier when nothing moves.
- **Test.** `server.TestLargeBatchOutlastsStalledSendersAndReaders`, which has that order on a fake clock.
