# An old disk with the head of a new gateway is answered, or never converges

**Found by** a developer, with new seeds of `TestNoEarlierHistoryIsAnsweredAfterANewGateway`. It has not been shown on real processes.

**Symptom.** A store's gateway and all its replicas lose their disks, a new gateway syncs, and a replica returns on a disk from before the loss, amid crashes and partitions.

- In 4 of the 5,000 seeds from 910000, a replica answered epoch 1, version 1 with cells that the new gateway never had. In seed 910182 it had logged a divergence, recovered after the ack of epoch 2, and answered at once.
- In 1 of the 1,000 seeds from 900000, the old disk's node kept other cells at the gateway's epoch 1, version 2.

**Cause.** Not traced. All five have a head that both histories can have, so the [rule on histories](../decisions/history-id.md) probably misses a path that compares only heads.

**Open.** No fix was tried.

**Tests.** `simulation.TestOldDiskWithTheHeadOfANewGatewayIsNotAnswered` and `simulation.TestOldDiskWithTheHeadOfANewGatewayConverges`, both marked as expected to fail.
