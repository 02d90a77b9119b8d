# POSLog: a return's link without a reason was ignored

- **Found by** an independent tester (a model).
- **Symptom.** The refund was on its own day, and its sale's day was exact without it.
- **Cause.** A transaction's link needed the reason `Return`, although an item's link needed none.
- **Fix.** Without such a link, a refund takes any link that is not that of a void or of a resumed transaction.
- **Cost.** Such returns that an earlier release recorded conflict when imported again.
- **Test.** `importer.TestPOSLogReturnLinkNeedsNoReason`
