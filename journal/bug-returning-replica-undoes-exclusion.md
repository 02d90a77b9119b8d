# With five replicas, one that returned undid the exclusion of another

- **Found by** an independent tester (a model).
- **Symptom.** The returned replica was never ready, and a restart then stopped all queries.
- **Cause.** Any answer cancelled the set, and the next set could not commit without the returned replica.
- **Fix.** While another replica is still silent, only a ready one cancels a committed set. Safety does not depend on that input.
- **Cost.** The returned replica stays unready until the other is back.
- **Test.** `simulation.TestUnreadyReplicaDoesNotEndExclusionOfAnother`
