# Import: a tax of several rates was prorated over categories

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** A receipt's total was right, but part of one category's tax was taken from another.
- **Cause.** A tax without item detail was always prorated.
- **Fix.** If the file's prorated receipts have no common rate, those with several categories are rejected.
- **Cost.** Such a till needs item taxes, or `prorates_tax: true`.
- **Second fix.** If all those receipts have one mix of categories, as a single one does, their rate must also be a multiple of 0.5%, within rounding.
  A shop with one other rate, such as 8.1%, needs `prorates_tax` for such a file.
  At first a file without any prorated tax failed that check too, and an import without a mapping then crashed (`importer.TestJSONLinesNeedNoMapping`).
- **Open.** A mix that gives such a rate, or several mixes that give one share, equal a file with one rate
  (`importer.TestTaxOfAFileWithOneMixOfRatesIsDividedExactly`, expected to fail).
- **Test.** `importer.TestTaxOfSeveralRatesIsNotProrated`, `importer.TestTaxOfOneMixOfCategoriesNeedsAUsualRate`

## Rules tried

A separate model of each rule read 1,000 generated files for each of 1, 2, 3 and 10 orders, with 1 to 4 items from 30 categories.

| Rule | Rejected, with one rate of 20% | Wrong without a rejection, with rates of 0, 5 and 20% |
|---|---|---|
| A common share | 0, 0, 0, 0 | 584, 167, 54, 0 |
| The receipts' equations determine each category's rate | 745, 873, 942, 964 | 0, 0, 0, 0 |
| A common share for two mixes | 745, 0, 0, 0 | 0, 12, 6, 0 |
| That, or a multiple of 0.5% (chosen) | 0, 0, 0, 0 | 177, 58, 14, 0 |

Only the second is never wrong, and it rejects most small exports of an ordinary shop.

- **Later.** The marked test passes: such a receipt is rejected unless the [mapping](../docs/import-mapping.md) sets `tax_rate` or `prorates_tax`.
