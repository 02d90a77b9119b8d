# POSLog: a tax with only a rate stayed in the price

- **Found by** an independent tester (a model).
- **Symptom.** Sales included their VAT.
- **Cause.** A missing `Amount` was 0.
- **Fix.** The transaction is rejected unless a total gives the tax.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogIncludedTaxWithOnlyARateIsRejected`
