# A rerun of `init` cut off nodes of an earlier release without confirmation

- **Found by** a model's reading of the code, and reproduced.
- **Symptom.** `init` wrote a catalog that the running nodes could not read, where `cluster apply` refuses. Any later command, or a new bundle, would spread it.
- **Cause.** Only the commands that edit the catalog on a running chain checked its readers.
- **Fix.** If the format rises and an aggregator responds, `init` runs the same check, and has `--confirm-cutoff`.
- **Cost.** Such a rerun dials the aggregators. With none running it checks nothing, since it must work before the first start.
- **Test.** `cases.TestInitThatWouldCutOffANodeNeedsConfirmation`, `cases.TestInitRaisesTheFormatOfAChainThatDoesNotRun`
