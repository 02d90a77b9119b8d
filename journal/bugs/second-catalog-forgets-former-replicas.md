# A second catalog made replicas forget the former ones

- **Found by** the simulation, in 1 of 1,500 seeds, after another fix had delayed an empty replica's first copy.
- **Symptom.** A shard changed owners without a move, and another placement followed within 0.4 s. The new owners answered version 0 of an acked store.
- **Cause.** A new catalog discarded the former replicas' reports. A store that had already recovered counted as a witness for its shard, so the other stores recovered before those reports returned.
- **Fix.** The reports are kept across catalogs.
- **Test.** `simulation.TestPromisesHoldWhenPlacementsSkipMoves`, at seed 1015.
