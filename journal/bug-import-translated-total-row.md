# Import: a total row in another language counted as an item

- **Found by** a model, by reading the code.
- **Symptom.** Under `first_row_columns`, a last row `Summe` doubled the file's sales, with exit status 0.
- **Cause.** Only the word "total", or no text at all, marked a total. Any other row without a number continued the last receipt.
- **Fix.** Common translations mark a total on a row without a listed category. Whatever its label, such a row rejects its receipt if its amount is the sum of 5 or more rows: all since the file's start, a header or the last such row.
- **Open.** A single receipt's total under an unknown label still counts (`importer.TestReceiptTotalWithAnUnknownLabelIsNoItem`, expected to fail). An item often costs the sum of the few before it, so comparing within a receipt would reject ordinary files.
- **Cost.** Amounts are parsed twice if the receipt and time are in `first_row_columns`.
- **Test.** `importer.TestTotalRowInAnotherLanguageIsNoItem`, `importer.TestRowWithTheSumOfThePreviousRowsIsRejected`
- **Later.** An imported day is [exact only on evidence](import-exact-on-evidence.md), so the marked test now requires a refusal with true totals and an unverified day without them, and passes.
