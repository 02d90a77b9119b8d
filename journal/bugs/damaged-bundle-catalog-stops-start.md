# A damaged catalog in the bundle stopped a start

- **Found by** an independent tester (a model).
- **Symptom.** An aggregator exited at a truncated `catalog.json` in its bundle, beside two intact copies in its data directory. A gateway loaded its bundle in the same way.
- **Cause.** The bundle was loaded whole before the data directory was read.
- **Fix.** After a checksum mismatch, both use the data directory's catalog and log a warning. Its signatures are verified, since the bundle's catalog was the only evidence that the directory is of this chain. The damaged file is not replaced at once, because it may be a copy in progress.
- **Left.** An unsigned catalog has no such evidence, and a relay saves only an unsigned one. Both still stop with the error.
- **Test.** `bundle.TestDataDirectoryReplacesADamagedCatalog`
