# Without a temporary directory, an xlsx sheet stayed on the heap

- **Found by** an independent tester (a model).
- **Symptom.** One export of 264,000 rows took 583 MiB under a heap limit of 256.
- **Cause.** excelize discards the error of `os.CreateTemp`.
- **Fix.** Once a sheet reaches the size at which the library needs a file, the export checks that one can be created,
  and otherwise gets 503.
- **Cost.** Such a node refuses large workbooks. Small ones need no directory, as before.
- **Test.** `export.TestLargeWorkbookNeedsATemporaryDirectory`
