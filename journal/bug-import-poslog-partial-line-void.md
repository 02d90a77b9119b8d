# Import: a void of part of a POSLog line drops the line

- **Found by** an independent tester (a model). A void of 1 unit removed 3.
- **Cause.** `flagged_row` dropped both lines without comparing them.
- **Fix.** Differing amounts are rejected, with a message that names `void_style`.
- **Cost.** Such a till needs `negative_line`. No stored format changed.
- **Test.** `internal/importer`: TestPOSLogVoidOfPartOfALine.
