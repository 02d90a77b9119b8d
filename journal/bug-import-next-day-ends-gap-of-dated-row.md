# Import: the next day's receipts ended the gap of a row without a time

- **Found by** the ledger test, in 1 of 18,000 runs.
- **Symptom.** A file's first row had a date but no readable time. An export of the next day made its day exact without it.
- **Cause.** The row was looked for on its neighbors' day, where another receipt had its number.
- **Fix.** At an end of a file, a row with another date needs a receipt with its number on that date, or the corrected file.
- **Cost.** Deleting such a row no longer ends its gap.
- **Test.** `importer.TestNextDaysReceiptsDoNotEndTheGapOfARowWithADate`
