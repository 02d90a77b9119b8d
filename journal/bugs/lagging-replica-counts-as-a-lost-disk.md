# A replica that missed the end of a loss counted as a lost disk

- **Found by** an independent tester (a model). It was a regression of [R8](../decisions/nested-epoch-margins.md).
- **Symptom.** After a restore, one replica is down during a store's first write. It returns beside one empty disk, and the store is unavailable until its gateway reconnects, although the third replica has every ack.
- **Cause.** A replica whose promise shows a restore counted as empty until it was ready, so the two made a majority.
- **Fix.** `expireMissedPromise` ends that once a ready member has a current state less than 2,000 epochs above that promise. A later restore has a higher promise, and an empty or damaged disk still counts.
- **Cost.** By reading, a backup that about ten majority losses have just outranked looks the same beside a running survivor. That is past the nine losses that a restore covers. The refusal also remains if the empty replica promises before the lagging one has the ready member's report.
- **Not chosen.** To ignore the promise beside any ready member with a current state would trust a lagging survivor after any number of losses above nine.
- **Test.** `simulation.TestReplicaThatMissedTheEndOfALossIsNoLostDisk`, which is scripted.
