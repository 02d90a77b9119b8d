# One wide query ran the aggregators out of memory

**Found by** an independent tester (a model).

**Symptom.** A valid query of 720,000 rows and 306 columns ended a node with 1 GiB. The client failed over, so two of three nodes exited and the quorum was lost.

**Cause.** `BuildResult` allocated rows × columns, and the budget was checked afterward. The row list and the sort buffers were not counted at all.

**Fix.** Each of those is reserved first. A request that can never fit gets 400 `too_many_rows`, and a busy node's 503 still refuses the whole batch, so that it fails over. A refused reservation is returned, since the batch's other queries would otherwise fail for memory that nobody holds. The row list is reserved as it grows: its upper bound would refuse sparse tables that fit.

**Tests.** `query.TestWideResultIsRefusedBeforeItIsAllocated`.
