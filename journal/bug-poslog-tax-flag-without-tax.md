# POSLog: a tax that only a flag mentioned stayed in the sales

- **Found by** an independent tester (a model).
- **Symptom.** A file with `TaxIncludedInPriceFlag` and no stated tax was recorded with its tax.
- **Cause.** The [check for a stated tax](bug-import-included-tax-not-stated.md) read only the mapping.
- **Fix.** It reads the flags too.
- **Cost.** Such a file of only untaxed items needs `prices_include_tax: false`.
- **Test.** `importer.TestPOSLogTaxIncludedFlagNeedsAStatedTax`
