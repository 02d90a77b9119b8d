# A watched export that drops a return counts as a repeat (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** One export has a sale, the next adds a return to that receipt, and a third omits it again. The refund stays, without a flag.
- **Cause.** The third copy [equals the first](cancelled-watched-return-stayed-exact.md), whose fingerprint is saved.
- **Not fixed.** No change was tried. A conflict would also follow each old export that is read again, as after its compression.
- **Test,** expected to fail. `watch.TestExportThatDropsTheReturnOfAReceiptIsAGap`.
