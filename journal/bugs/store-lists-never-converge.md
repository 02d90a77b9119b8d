# Store lists never converged over a slow link

**Found by** an independent tester (a model).

**Symptom.** With 4.4 MiB of lists and 10 Mbit/s between the aggregators, one list was saved during a rolling restart. All three nodes then answered 503 for lists and sessions, while sending 276 MiB a minute.

**Cause.** Any difference was answered with the whole table. The exchange was cancelled after 2 s, kept nothing, and began again.

**Fix.** An exchange is now a probe of the digest. If that differs, the node sends the digests of 512 buckets of keys, and fetches those that differ in pages of 64 KiB. The fetch outlives the requests that wait for it, and keeps its pages after a failure.

| Option | Verdict |
|---|---|
| A longer timeout | Requests would wait as long, and the traffic would stay. |
| A hash for each key | 10,000 sign-outs make that hundreds of kilobytes. |
| Bucket digests in every exchange | 4 KiB to each peer every second, which adds up at 48 nodes. |
| Saving each page | Each save rewrites the whole file. Pages are saved together at the end of a fetch, or at its failure. |

**Cost.** A second round trip when two replicas differ. A peer of 0.5.0 still sends its whole table.

**Tests.** `userdata.TestEmptyReplicaKeepsItsProgressOverASlowAndFailingLink`, `userdata.TestReplicaCatchesUpFromPeersOfThePreviousRelease`.
