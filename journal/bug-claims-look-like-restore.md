# An earlier gateway's repeated claims looked like a restore

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** A gateway of the third release with a full disk claimed 2,000 epochs in a minute, and its store became unavailable.
- **Cause.** Each retry got a new epoch, and the distance to the state is the mark of a restore.
- **Fix.** An unused epoch is granted again to the same claimant.
- **Cost.** A store whose promise that release has already run up is unavailable from the upgrade until its gateway writes.
- **Tried and rejected.** Refusing claims near the threshold: the gateway could then never write.
- **Test.** `cases.TestRepeatedClaimsUseOneEpoch`
