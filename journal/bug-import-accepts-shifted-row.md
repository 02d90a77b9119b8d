# Import: accepts shifted row

- **Found by** an independent tester (a model). An unquoted `1,250.00` before an empty last column was read as 1.00.
- **Cause.** Empty surplus fields were always allowed.
- **Fix.** They are allowed only if every row has them, which costs such a file one more pass.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestShiftedRowWithAnEmptyLastFieldIsRejected.
