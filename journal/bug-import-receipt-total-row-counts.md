# Import: a receipt's total row counted as an item

- **Found by** an independent tester (a model).
- **Symptom.** Sales doubled.
- **Cause.** A row with a number and time was never a total row.
- **Fix.** A row with a total label, and no category or that label as its category, is rejected.
- **Cost.** Such a file needs a rule.
- **Test.** `importer.TestTotalRowWithAReceiptNumberIsRejected`
