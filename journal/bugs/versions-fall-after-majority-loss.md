# Versions fell after a majority lost its disks

- **Found by** an independent tester (a model).
- **Symptom.** One replica missed a late upload, and the other two lost their disks while the store was offline. A day was exact with 60,000 of 90,000 cents, at version 7 after 10.
- **Cause.** The three recovered from each other, and none had a trace of the later version.
- **Fix.** Replicas report and save that they have been empty. If a quorum has, the store is [unavailable as after a restore](../decisions/majority-loss.md), until its gateway reconnects.
- **Wrong guess.** That a ready survivor learns of the loss in time. It adopts the promise by a write of its own, and could answer before that ended, so the others now wait for it.
- **What remains.** Old disks show no loss, and a restore can [undercount a lost gateway's starts](../decisions/versions-after-a-restore.md).
- **Tests.** `simulation.TestVersionsDoNotFallAfterAMajorityLosesItsDisks`, `simulation.TestNoOldVersionIsAnsweredAfterAMajorityLoss` with three planted bugs, and `cases.TestMajorityOfDisksLost`. The last one required an answer while the stores were cut off, and now requires the refusal. A second reader noticed that the gateways could then resend the cells, so `cases.TestEmptyMajorityCopiesTheSurvivorsCells` checks the copy.
