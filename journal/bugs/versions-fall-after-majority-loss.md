# Versions fall after a majority loses its disks

- **Found by** an independent tester (a model).
- **Symptom.** One replica missed a late upload, and the other two lost their disks while the store was offline. A day was exact with 60,000 of 90,000 cents, at version 7 after 10.
- **Cause.** The three recover from each other, and none has a trace of the later version.
- **Open.** No fix was attempted. The replicas' disks and messages are the same in a history without the upload, where the answer is right. Only the gateway can tell the two apart, so a fix must flag or refuse each store until its gateway reconnects after such a loss.
- **Test.** `simulation.TestVersionsDoNotFallAfterAMajorityLosesItsDisks`, which is expected to fail.
