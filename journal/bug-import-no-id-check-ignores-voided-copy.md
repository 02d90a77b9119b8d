# Import: `--no-id-check` ignored a copy that was voided in full

- **Found by** an independent tester (a model).
- **Symptom.** The recorded sale stayed, and its day was exact.
- **Cause.** Nothing is sent for a receipt without items, and the flag skipped the listing.
- **Fix.** Such receipts are listed and compared under the flag too.
- **Open.** A gateway lists nothing to a remote caller, for privacy, so that import only warns (`importer.TestRemoteImportOfAVoidedCopyMakesAGap`, expected to fail). A gap for each such receipt would make a gap of most days, since cancellations are ordinary. A void as a probe would wait at the gateway and cancel a later sale with that id.
- **Cost.** One listing.
- **Test.** `importer.TestVoidedCopyIsComparedWithoutTheIDCheck`
