# A full disk prevented an exclusion once a store had had two gateways

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** After the third replica died, a restart of the second ended all queries.
- **Cause.** A replica now saves its unchanged state to try its disk, and with a conflict in it that write needed free space.
- **Fix.** An unchanged state only syncs the directory.
- **Cost.** None.
- **Test.** `storage.TestUnchangedStateIsSavedOnFullDisk`
