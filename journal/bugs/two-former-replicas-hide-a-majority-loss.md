# Two replaced nodes' outdated copies hide a majority loss (open)

- **Found** while fixing [the case of one](former-replica-hides-a-majority-loss.md).
- **Symptom.** Two of a shard's three replicas are replaced while they are down. Later the third misses an ack, the two successors lose their disks, and both replaced nodes return with their copies. An offline store is answered at the old version until its gateway reconnects.
- **Cause.** A majority of former replicas stands for every ack, which holds only if no ack followed under a later placement. They report states, but not the placement under which they held them.
- **Considered, not built.** Trusting no former replica would make every store wait for its gateway after a [placement that skips moves](../decisions/shard-handover.md), and retired stores for a restore. A former replica could save and report its last placement. That needs an order of placements, whose numbers a total loss can reuse.
- **Workaround.** Erase the data directory of a replaced node before it starts again.
- **Test.** `simulation.TestTwoFormerReplicasHideNoMajorityLoss`, marked.
