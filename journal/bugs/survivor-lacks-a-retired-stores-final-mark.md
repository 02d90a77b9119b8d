# A survivor lacks a retired store's final mark (open)

- **Found by** an independent tester (a model).
- **Symptom.** Two of three replicas start empty, and are then restored. The retired store is answered again, but the survivor keeps `restored_store_count` 1. Once the two have copied from it onto new disks, all refuse the store.
- **Cause.** A restore sets `Summary.final_retirement` without a new head, so the survivor never fetches it, and keeps the loss promise.
- **Proposed.** Report the mark in `Entry`, and let a replica with the same head and digest save it. That changes the protocol and needs a write without a new head. No code was tried. Restoring the survivor too avoids the bug.
- **Test.** `cases.TestSurvivorOfARestoreKeepsARetiredStoreAvailable`, marked.
