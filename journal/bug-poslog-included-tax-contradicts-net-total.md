# POSLog: sales contradicted the net total

- **Found by** an independent tester (a model).
- **Symptom.** With VAT in the prices, a tax total for each rate gave 207.00 for 200.00. A repeated tax line and a cash rounding gave wrong sales too.
- **Cause.** The grand total confirms no included tax. Only the first tax total was read, and the grand total less the net total includes the rounding.
- **Fix.** Several tax totals are summed if another statement of the tax confirms that, and rejected if nothing decides. Tax lines above the implied tax are rejected, and the rounding is taken out of it. A single tax total is still trusted, since a net total can omit a fee.
- **Cost.** None measured.
- **Test.** `importer.TestPOSLogIncludedTaxAgreesWithTheNetTotal`
