# An old disk replaces a new gateway's history (open)

- **Found by** a developer (a model), by reading. A second reader (a model) reproduced it on real processes.
- **Symptom.** All three aggregators and the gateway lose their disks, and a new gateway syncs and goes offline. One member then boots from an image from before the loss. The store is answered from that image, with no gap.
  In a run in which the new gateway had sales, version 3 had 60,453 cents and then 60,450.
- **Cause.** The new gateway starts at epoch 1 again, so the image has the higher head. [R8](../decisions/nested-epoch-margins.md) compares the writers of the two histories only for a former replica's state.
- **Tried.** A comparison of the histories' starts for every state that no majority of the members is known to hold, instead of only a former replica's. The test passed four times of four: the store became unavailable.
  It was not kept. By reading, a restarted gateway that has imported history offline also brings another writer and an earlier start to one replica first. A repair from that replica would then count as a majority's loss.
  No simulation sets `recording_since`, so none could show how often. The claim does not tell them apart, since the replicas adopt the old disk's claimant with its promise.
- **Next.** Let a replica remember whether it has granted a claim itself, exempt that writer, and give the simulation's gateways a start of recording.
- **Test.** `cases.TestOldDiskFromBeforeATotalLossIsNoCurrentStateOfANewGateway`, marked.
