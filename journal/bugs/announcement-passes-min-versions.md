# An announcement satisfied `min_versions` without that version's cells

**Found by** an independent tester (a model).

**Symptom.** A store with a lane reconnected with a backlog. A query for the gateway's version 47 was answered at version 48, complete and exact, with 0 cents of refunds in place of 496,364,629.

**Cause.** An announcement repeats older cells under a number above the unsent release, and `checkMinVersions` compared numbers. Partial versions had the same fault, with a flag.

**Fix.** Such a version lists its `base_versions`, and `crdt.IncludesVersion` decides. The first design had one field for the content's version. It fails a client that passes back the number of an earlier answer; [the decision](../decisions/base-of-reserved-versions.md#min_versions) has the options.

**Tests.** `query.TestMinVersionsWaitsForTheCellsOfAnAnnouncedRelease`, `uplink.TestAnnouncementsIncludeEachOtherAndNoUnsentRelease`, `simulation.TestPromisesHoldWithReservedVersions`.
