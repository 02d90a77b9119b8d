# Import: an overlap doubles rows without a line number

- **Found by** an independent tester (a model). A basket discount was subtracted twice.
- **Cause.** Only numbered rows were compared.
- **Fix.** Such a row is in as many copies as its receipt's items. If its count does not fit, the receipt is rejected.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestRowsWithLineNumbers.
