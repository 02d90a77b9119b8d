# An old disk replaced a new gateway's history

- **Found by** a developer (a model), by reading. A second reader (a model) reproduced it on real processes.
- **Symptom.** All three aggregators and the gateway lose their disks, and a new gateway syncs and goes offline. One member then boots from an image from before the loss. The store was answered from that image, with no gap.
  In a run in which the new gateway had sales, version 3 had 60,453 cents and then 60,450.
- **Cause.** The new gateway starts at epoch 1 again, so the image has the higher head. [R8](../decisions/nested-epoch-margins.md) compared the writers of the two histories only for a former replica's state.
- **Failed attempt.** A comparison of the histories' starts for every state that no majority of the members is known to hold. The test passed, but a restarted gateway that has imported history offline also brings another writer and an earlier start to one replica first.
- **Fix.** [`history_id`](../decisions/history-id.md), which has the costs. The store is unavailable until its gateway connects.
- **Also found.** With equal heads, each replica answered its own cells. And a running gateway was fenced by the image's higher epoch.
- **Tests.** `cases.TestOldDiskFromBeforeATotalLossIsNoCurrentStateOfANewGateway`, `simulation.TestOldDiskOfAnEarlierHistoryFencesNoGateway`, and the randomized `simulation.TestNoEarlierHistoryIsAnsweredAfterANewGateway`. It passed 2,000 seeds, and fails on about 60 of 100 without the rule.
