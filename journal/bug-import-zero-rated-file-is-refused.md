# One POSLog file of zero-rated items stopped a whole import

- **Found by** an independent tester (a model) of the check of tax flags.
- **Cause.** Each file with such a flag had to state a tax, and a file can be one transaction.
- **Fix.** The files of an import are judged together.
- **Open.** A file that omits its taxes looks zero-rated, so beside a taxed one it imports gross. `importer.TestPOSLogFileThatOmitsItsTaxesIsNoticedBesideATaxedOne`, expected to fail
- **Test.** `importer.TestPOSLogFileOfZeroRatedItemsImportsBesideATaxedOne`
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
