# A survivor lacked a retired store's final mark

- **Found by** an independent tester (a model).
- **Symptom.** Two of three replicas start empty, and are then restored. The retired store is answered again, but the survivor kept `restored_store_count` 1. Once the two had copied from it onto new disks, all refused the store.
- **Cause.** A restore sets `Summary.final_retirement` without a new head, so the survivor never fetched it, and kept the loss promise.
- **Fix.** `Entry` reports the mark. A replica with the same head and digest saves it, if it names the retirement in its own catalog. The write is an ordinary state record without layers, which 0.5.0 replays too.
- **Rejected,** by reading. A restore could give a final state the next epoch, so that anti-entropy brings it. But that head would outrank the later versions of a store whose readmission is lost.
- **Cost.** One write for each retired store on each replica that was not restored.
- **Test.** `cases.TestSurvivorOfARestoreKeepsARetiredStoreAvailable`, which now also restarts the survivor and empties the other two.
