# A partial upload to a rebuilding replica deleted acked days everywhere

**Found by** an independent tester (a model).

**Symptom.** One replica was dead, and another restarted empty. A store with over 64 MiB of cells connected to it, sent one part, and stopped. All three replicas lost the oldest days: 148,465,323,240 cents became 133,588,401,498, flagged as withheld.

**Cause.** The empty replica answered with its manifest. `limitDelta` built a higher version from that manifest and the latest days, and the intact replica adopted it. Announcements had a check of the replica, and partial versions had none.

**Fix.** `cutDelta`, which builds both, compares the manifest with the majority's newest state ([rule and rejected options](../decisions/base-of-reserved-versions.md)). An unready replica also sends no manifest.

**Tests.** `uplink.TestPartialVersionAtEmptyReplicaKeepsTheCellsOfTheMajority`, `replica.TestUnreadyReplicaSendsNoManifest`, `simulation.TestPromisesHoldWithReservedVersions`.
