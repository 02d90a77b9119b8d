# Short repeats in watched files count twice (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** None of these has a flag: an appended copy of a receipt of one row, in a file with repeated scans; a renumbered export of two receipts; a lane's only receipt, without seconds, under another name 10 minutes later; two receipts of a renamed lane, in an export that is read after a later one with the former name.
  Seed 99 of the fault histories (`-histories 100`) still doubles a receipt on a flagged day. The last case follows its description. Seed 264 passes.
- **Cause.** Each is below the evidence that its rule needs: [equal rows](appended-copy-of-a-receipt-counted-twice.md), [three totals](watched-export-in-another-zone-counted-twice.md), [15 minutes](equal-first-receipts-of-two-lanes-dropped-one.md), and [a majority of the common period](renamed-lane-in-a-short-overlap.md).
- **Not fixed.** No change was tried. Ordinary days have the same matches by chance, and a lower threshold would drop their sales.
- **Test,** expected to fail. `watch.TestAppendedCopyOfAReceiptOfOneRowIsAGap`, `watch.TestRenumberedExportOfTwoTotalsIsAGap`, `watch.TestEarlyRenameOfALaneWithoutSecondsSavesItsOnlyReceiptOnce`, `watch.TestLaneThatRegainsItsNameSavesNoReceiptAgain`.
