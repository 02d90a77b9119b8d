# Import: a tip that equalled waived shipping became a discount

- **Found by** an independent tester (a model).
- **Symptom.** An order of 50.00 counted as 45.00.
- **Cause.** The first reading of the total was taken.
- **Fix.** Readings that the mapping and the items do not rule out must agree.
- **Cost.** A rejection when two such amounts are equal.
- **Test.** `importer.TestTotalWithTwoReadingsIsRejected`
