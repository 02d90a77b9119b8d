# An old disk ended the refusal after a loss

An independent tester (a model) found three cases. In each, an offline store was answered as exact without its last acks.

| Case | Cause | 0.5.0 |
|---|---|---|
| A majority loss, then a restore beside a survivor or an old disk | The loss had moved the states to within 2,000 epochs of the restore's promise. | Refused |
| A majority loss, then an old disk from the gateway's next epoch | The promise had no margin. | Noticed no majority loss |
| A total loss, then a replaced node returns | The empty replicas had become ready, and R7 ran only in a recovery. A member's old disk did the same. | Partial |

**Fix.** [R8](../decisions/nested-epoch-margins.md), which also has the costs.

**Wrong guess.** The first design had only larger margins, and a rule for replicas with no state. It missed a survivor that holds the previous loss's promise and no later version, for which R7 makes no new promise.

The first R8 took a gateway's new write for an old disk's if a recovering replica saved it first, and refused the store again (seed 70381 of `TestOutdatedFormerReplicasHideNoMajorityLoss`). An epoch that a ready quorum has granted is now exempt.

**Test.** `simulation.TestNoOldDiskEndsTheRefusalAfterRepeatedLosses` draws up to 11 earlier losses, a restore or a total loss, and the returning disk. It passed 3,000 seeds, and catches three planted bugs, one for each part of the rule.
`cases.TestReplacedNodeFromBeforeATotalLossIsNoCurrentStateOfANewGateway` covers a new gateway.
The simulation's gateways save no epoch, so it does not require an epoch to have one claimant across a loss.
