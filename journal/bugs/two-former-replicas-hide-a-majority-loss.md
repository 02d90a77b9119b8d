# Two replaced nodes' outdated copies hid a majority loss

- **Found** while fixing [the case of one](former-replica-hides-a-majority-loss.md).
- **Symptom.** Two of a shard's three replicas were replaced while they were down. Later the third missed an ack, the two successors lost their disks, and both replaced nodes returned with their copies. An offline store was answered at the old version until its gateway reconnected. The loss of all three disks had the same result.
- **Cause.** A majority of former replicas stood for every ack, which holds only if no ack followed under a later placement. They reported states, but not the placement under which they had held them.
- **Fix.** They count only on [evidence that the move was skipped](../decisions/skipped-move-evidence.md).
- **Wrong guess.** That this needs an order of placements, whose numbers a total loss can reuse. Equality is enough.
- **Cost.** If a holder restarts during a skipped move of a majority, its stores wait for their gateways.
- **Tests.** `simulation.TestTwoFormerReplicasHideNoMajorityLoss`, `TestSkippedMoveHidesNoLaterMajorityLoss`, and `TestOutdatedFormerReplicasHideNoMajorityLoss`, whose random faults catch two planted bugs. `TestStoreIsAnsweredAfterASkippedMoveOfAMajority` checks that a real skip costs no gateway.
