# The scanners' vectors were outside the memory budget

**Found by** the test of random requests, when it first ran on many cores. It had passed on three.

**Symptom.** A node with a limit of 384 MiB peaked at 551 to 588 MiB.

**Cause.** A read by store has a lane for each store of a shard and each column, twice in a comparison, in each worker. A heap profile showed 300 MB of those. None was reserved, and a pool kept them afterward.

**Fix.** A step reserves its vectors if they exceed 1 MiB, and such vectors are not pooled. The peak is about 420 MiB. The test now gives the node 16 processors on any machine.

A query of a batch that met the request's limit had come to fail alone, so a batch that can never fit got 200. That refusal is again the whole batch's.

**Tests.** `analyst.TestRandomRequestsAtTheLimitsStayWithinMemory`, `analyst.TestBatchThatCanNeverFitIsNotToldToRetry`.
