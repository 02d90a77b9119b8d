# Import: `--no-id-check` ignored a copy that was voided in full

- **Found by** an independent tester (a model).
- **Symptom.** The recorded sale stayed, and its day was exact.
- **Cause.** Nothing is sent for a receipt without items, and the flag skipped the listing.
- **Fix.** Such receipts are listed and compared under the flag too.
- **Open.** A gateway lists nothing to a remote caller, for privacy, so that import only warns (`importer.TestRemoteImportOfAVoidedCopyMakesAGap`, expected to fail). A gap for each such receipt would make a gap of most days, since cancellations are ordinary. A void as a probe would wait at the gateway and cancel a later sale with that id.
- **Attempt, reverted.** A remote import sent a probe under each such receipt's id: a void of an id that no transaction has. A gateway that had the receipt answered `conflict`,
  which made the gap, and the importer resolved every other rejection of a probe. An independent tester (a model) found two regressions, both in a repeat of a file with a cancelled
  transaction whose number a sale in another file reuses. If that sale was rejected, resolving the probe by id also removed the sale's rejection, and so a true gap. If it was recorded,
  the exact repeat conflicted and made a false gap, since a probe cannot compare the two times. Reused numbers are ordinary, so the fix was riskier than the bug.
- **Considered.** A report that applies only to a recorded id would be a new way for a remote caller to [confirm ids](bug-remote-caller-confirms-a-receipt-id.md), and earlier gateways would refuse it.
- **Cost.** One listing.
- **Test.** `importer.TestVoidedCopyIsComparedWithoutTheIDCheck`. `importer.TestRemoteRepeatOfACancellationLeavesTheSaleWithItsNumberUnchanged` shows both regressions on the reverted code.
- **Later.** The marked test passes with totals, since an imported day is [exact only on evidence](import-exact-on-evidence.md).
