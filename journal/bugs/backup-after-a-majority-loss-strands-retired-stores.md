# The next backup after a majority loss made a retired store unavailable for good

- **Found by** an independent tester (a model), in the fix of [versions-fall-after-majority-loss](versions-fall-after-majority-loss.md). No release had it.
- **Symptom.** Two of three disks were lost, and `backup --keep 1` ran. After a restore from it, chain-wide queries got 503, although a restore is the remedy for retired stores.
- **Cause.** The backup saved the replicas' promise, although the previous backup had the same state under the same retirement. Rotation then deleted that one.
- **Fix.** A backup saves no promise for a state that the previous one proves to be final. A store that was retired after the previous backup keeps it.
- **Test.** `cases.TestBackupAfterAMajorityLossKeepsARetiredStoreThatThePreviousOneHad`, with both cases.
