# Import: a tax of several rates was prorated over categories

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** A receipt's total was right, but part of one category's tax was taken from another.
- **Cause.** A tax without item detail was always prorated.
- **Fix.** If the file's prorated receipts have no common rate, those with several categories are rejected.
- **Cost.** Such a till needs item taxes, or `prorates_tax: true`.
- **Open.** A file with one such receipt, or one mix of rates on all, equals a file with one rate. Rejecting it would reject each small
  export of a shop with one rate (`importer.TestTaxOfAFileWithOneMixOfRatesIsDividedExactly`, expected to fail).
- **Test.** `importer.TestTaxOfSeveralRatesIsNotProrated`
