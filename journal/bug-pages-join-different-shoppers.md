# Two receipts with one number were joined across a header

- **Found by** an independent tester (a model), in a dry run.
- **Symptom.** With `columns.line`, rows with different shoppers on both sides of a header became one receipt.
- **Cause.** `joinPages` compared only line numbers.
- **Fix.** Different shoppers reject the receipt, as they do under one header.
- **Cost.** None.
- **Test.** `importer.TestPagesWithDifferentShoppersAreNotJoined`
