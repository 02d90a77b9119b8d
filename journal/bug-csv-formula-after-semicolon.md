# A name could become a formula after a semicolon

An independent tester (a model) found it. `a;=1+1` was unquoted, so a spreadsheet that also splits at semicolons evaluated it.

- **Cause:** Only commas, quotes and line breaks caused quoting.
- **Fix:** Such a field is quoted. Inserting an apostrophe was rejected, since it would change the name.
- **Cost:** None. A program that splits only at semicolons ignores quotes in the middle of its field; xlsx has no such limit.
- **Test:** `TestCSVQuotesAFormulaAfterAnotherSeparator`
