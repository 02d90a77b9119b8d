# Import: `--no-id-check` ignored a copy that was voided in full

- **Found by** an independent tester (a model).
- **Symptom.** The recorded sale stayed, and its day was exact.
- **Cause.** Nothing is sent for a receipt without items, and the flag skipped the listing.
- **Fix.** Such receipts are listed and compared under the flag too.
- **From another machine** the gateway lists nothing, and the import at first only warned. It now sends, under each such receipt's id, a void of an id that
  no transaction has. The gateway never records that: it answers `conflict` if it has the receipt, which is the gap, and the importer resolves any other rejection at once.
- **Considered.** A gap for each such receipt would make a gap of most days. A void of the receipt itself would wait, and cancel a later sale with that id.
  A report that applies only to a recorded id would be a new way for a remote caller to [confirm ids](bug-remote-caller-confirms-a-receipt-id.md), and earlier gateways would refuse it.
- **Cost.** One listing; from another machine, two requests for each 200 such receipts. There, a cancelled transaction conflicts with a sale that took its number, if only an earlier import has that sale.
- **Test.** `importer.TestVoidedCopyIsComparedWithoutTheIDCheck`, `importer.TestRemoteImportOfAVoidedCopyMakesAGap`,
  `importer.TestRemoteImportOfUnrecordedEmptyReceiptsLeavesNothing`
