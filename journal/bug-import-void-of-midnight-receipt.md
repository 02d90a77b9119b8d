# Import: a void cancelled half of a receipt

- **Found by** an independent tester (a model).
- **Symptom.** Rows on both sides of midnight have two ids, and the void named one.
- **Cause.** The calendar date is part of the id. Joining the halves would change the ids of recorded receipts.
- **Fix.** The void is rejected until the import voids both halves.
- **Cost.** Such a void needs a second row.
- **Test.** `importer.TestVoidOfHalfAReceiptIsRejected`
- **Second tester.** A void of three days later missed the second half, whose day was not listed (`TestLateVoidOfHalfAReceiptIsRejected`).
