# The Go client cut an export at 2 GiB

An independent tester (a model) found it. `storesum export` wrote 2,147,483,648 bytes and exited with 0. The client also failed on a result of over 256 columns.

- **Cause:** `io.LimitReader` ends with no error. The limit on columns was below what a query can select.
- **Fix:** A longer response is a `too_large` error, for batches too. The size of the data bounds the number of columns.
- **Cost:** None.
- **Test:** `TestExportOverTheSizeLimitIsAnError`, `TestResultWithManyColumnsIsDecoded`
