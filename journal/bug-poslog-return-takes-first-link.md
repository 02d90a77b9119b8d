# POSLog: a return of two sales was booked to the first

- **Found by** an independent tester (a model).
- **Symptom.** The refunds of one sale date went to another.
- **Cause.** Further links were ignored.
- **Fix.** It is rejected unless each item has its link.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogReturnWithLinksToTwoSalesIsRejected`
