# An announcement spread one replica's damage to the intact ones

**Found by** an independent tester (a model).

**Symptom.** One replica was down, and another dropped a damaged segment. A store with a lane released an hour, and lost its gateway before it had resent the dropped day. That acked day had 0 cents on every replica for good, with a `gateway_replaced` gap.

**Cause.** `announceDelta` took an earlier ack on the connection as proof that the replica still held everything. It announced the damaged replica's days under a higher version.

**Fix.** The flag is deleted. The gateway compares the manifest's digest with the majority's newest state ([rule](../decisions/base-of-reserved-versions.md)). Clearing the flag at a rewind was the first suggestion; it would have left partial versions unchecked.

**Tests.** `uplink.TestAnnouncementAtDamagedReplicaKeepsTheCellsOfTheMajority`, `simulation.TestPromisesHoldWithReservedVersions`.
