# Import: a void with the void flag was dropped

- **Found by** an independent tester (a model).
- **Symptom.** Under `flagged_row`, its original stayed a sale.
- **Cause.** Flagged rows were dropped whatever their type.
- **Fix.** The row is rejected, since it can be a void or a discarded one.
- **Cost.** A till that flags its voids needs the flags cleared.
- **Test.** `importer.TestFlaggedVoidRowIsRejected`
