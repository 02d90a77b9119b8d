# A move beside a cut-off replica was cancelled and restarted without end

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** 22 cancellations in 50 s, and 4 of 30 queries answered.
- **Cause.** The cancellation judged a node by its peers, and the restart by the operator's own request.
- **Fix.** A step starts only when its replicas reach each other, and no sooner than 2 s after a cancellation.
- **Cost.** None.
- **Tried and rejected.** The check without the delay: a node presumes its peers responsive after each revision, so the loop stayed. Only the tester's script shows that part.
- **Test.** `operator.TestMoveWaitsUntilItsReplicasReachEachOther`
