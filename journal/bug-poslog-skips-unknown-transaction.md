# POSLog: items in an unknown element were skipped

- **Found by** an independent tester (a model).
- **Symptom.** A sale in `FoodServiceTransaction`, or in `LineItems` without a total, was missing from an exact day.
- **Cause.** Every unknown kind of transaction was taken for a control transaction.
- **Fix.** Sold or returned items there reject a transaction that has no others. Deeper nesting is not searched.
- **Cost.** The lines of unknown elements are decoded.
- **Test.** `importer.TestPOSLogItemsInAnUnknownElementAreRejected`
