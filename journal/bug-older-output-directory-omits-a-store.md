# After a restore, an older output directory omits a later store from exact answers

- **Found by** an independent tester (a model) of the revision's jump.
- **Cause.** Coverage expects only the catalog's stores. Gateways with a lost revision are refused, which keeps answers partial, but even an unedited `cluster apply` jumped and admitted them.
- **Fix, in part.** The command names each store that the aggregators' bundles record and the catalog lacks, and an unedited catalog then keeps its revision. `operator.TestUneditedCatalogWithoutALostStoreDoesNotJump`
- **Open.** After an edit, answers are exact without the store until its addition is repeated. Refusing that edit would block the documented steps, which repeat the lost edits one at a time. `cases.TestStoreThatAnOlderOutputDirectoryOmitsIsExpected`, expected to fail
- **Later.** [A redesign](signed-catalog.md) replaced these rules, and the tests above lost their expected failures.
