# A copied catalog disabled the overwrite check

- **Found by** an independent tester (a model).
- **Symptom.** After the runbook's "Copy `catalog.json`", a stale chain file lowered `min_shoppers` from 30 to 10 without a question.
- **Cause.** `applied-catalog.json` existed only while it differed from the cache, so the copied file counted as applied.
- **Fix.** The file is always kept. That alone misses a directory that 0.5.0 wrote, so without the file the base is `catalog.backup.json`, which the runbook does not replace.
- **Cost.** `apply` reads and writes one more catalog file.
- **Test.** `operator.TestCopiedCatalogKeepsTheOverwriteCheck`
