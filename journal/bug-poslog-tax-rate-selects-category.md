# POSLog: a tax rate selected the category

- **Found by** an independent tester (a model).
- **Symptom.** The rate 20.00 matched category 20.
- **Cause.** Every `MerchandiseHierarchy` was a category.
- **Fix.** The level `Tax` is not read.
- **Cost.** None.
- **Test.** `importer.TestPOSLogTaxLevelIsNoCategory`
