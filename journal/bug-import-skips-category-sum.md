# An item of the category `SUM` was skipped as a total

- **Found by** an independent tester (a model) of the fix for translated total rows.
- **Cause.** A label in the category column was enough to skip a row.
- **Fix.** Such a row is rejected, since it can be either.
- **Test.** `importer.TestTotalRowInAnotherLanguageIsNoItem`
