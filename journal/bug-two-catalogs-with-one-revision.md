# No command ended two catalogs with one revision

- **Found by** an independent tester (a model).
- **Symptom.** Every node gave 503, and `apply` refused both directories.
- **Cause.** Any difference under one revision counted as a stale directory.
- **Fix.** If some node has the directory's catalog, and the next revision can descend from the other too, the command publishes that revision.
- **Cost.** The other side's edit is replaced, and the command says so. The fork itself is not prevented.
- **Tried and rejected.** Requiring a majority for each command would block the edits that repair a cluster.
- **Test.** `operator.TestApplyEndsTwoCatalogsWithOneRevision`, `operator.TestApplyDoesNotUndoTheRevocationOfAFork`
