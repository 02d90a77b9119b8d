# Import: a void with negative item rows subtracted its sale twice

- **Found by** an independent tester (a model).
- **Symptom.** The day was exact, with too low net sales.
- **Cause.** The void and the rows were sent as two transactions.
- **Fix.** A void beside unlinked returns or a negative sale is rejected. Positive rows beside a void stay a new sale.
- **Cost.** Such rows need the type `void`.
- **Test.** `importer.TestVoidThatAlsoListsNegativeItemsIsRejected`
