# A backlog of watched files took all descriptors

**Found by** an independent tester (a model).

**Symptom.** With 5,000 files and a limit of 4,096, the relay recorded 4,083 receipts and answered no till.

**Cause.** Every unfinished file stayed open, and each read cloned all annotations.

**Fix.** The latest files stay open, up to a quarter of the limit. The others are opened for each read, and the removal of a recent one is a loss. Annotations are read once, at the start.

**Tests.** `watch.TestOpenFilesAreBounded`.
