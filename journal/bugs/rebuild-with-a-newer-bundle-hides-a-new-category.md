# A rebuild with a newer bundle makes a new category an exact 0

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **Symptom.** A store is offline while a category is added, and sells it, as `unknown`. Its gateway then starts with the new bundle and `--rebuild`. The category is 0, with bounds of 0 to 0. Without `--rebuild` it has no bounds.
- **Cause.** A rebuild kept a list of the checkpoint's fields, which lacked the categories under which the log was written. Their absence means a first start, which marks nothing.
- **Fix.** A rebuild keeps the whole state of the caveats, apart from what the log and the cells give again. If both checkpoints are lost too, and the log's last version is of another revision, each day with an `unknown` line gets a caveat for every category.
- **Cost.** In that second case, those days lose their bounds even if no category was added.
- **Wrong guess.** The test first failed with the fix too. Its new category, yogurt, was already in the test catalog.
- **Test.** `gateway.TestRebuildWithANewerBundleKeepsTheCaveatOfANewCategory`.
