# A restore of one node at a time left retired stores unavailable

- **Found by** an independent tester (a model), in the fix of [versions-fall-after-majority-loss](versions-fall-after-majority-loss.md). No release had it.
- **Symptom.** All disks were lost, two nodes ran empty, and the nodes were restored in turn, as the manual allows. Every chain-wide query got 503, because of a retired store.
- **Cause.** The first restored node looked like the survivor of a majority loss, so the replicas promised the epoch of a restore. Each node that was restored next adopted that promise, and a retired store has no gateway to end it. After a real majority loss, the promise outlived a rolling restore in the same way.
- **Fix.** `restore` writes the retirement's revision into the summary of each store that can have no later version. While the catalog has that retirement, the state is final: it needs no promise, and none makes it unavailable. The mark travels with the state, and a readmission ends it. A state that was unavailable when the backup took it gets no mark.
- **Rejected.** Exempting all retired stores: a survivor can have missed the last acks before the retirement. A mark in the promise: a peer's higher promise replaces it.
- **Test.** `cases.TestRestoreOfOneNodeAtATimeKeepsARetiredStoreAvailable`. It also requires the refusal before the restore. The simulation does not run `restore`.
