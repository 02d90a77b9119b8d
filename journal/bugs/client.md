# Bugs: Go client

## Reads absent totals as zero

**The Go client read absent totals as 0.**

- **Found by** an independent reviewer (a model).
- **Symptom.** A program on the store's machine, with a copy of `admin.token` from before the gateway added its suffix, got `Recorded`
  and `Withheld` of 0 from `GetTotals`, and no error.
- **Cause.** The gateway omits both fields for such a caller, and the client could not tell it from one on another machine.
- **Fix.** The reply has `local_token_directory`, and `GetTotals` then returns an error that names it. `verify` calls `GetReleasedTotals`.
- **Cost.** Such a program that needs only `Released` must call `GetReleasedTotals` once it is rebuilt.
- **Earlier clients** still read 0, and are [now refused](earlier-client-reads-zero-totals.md).
- **Attempt, undone.** The gateway answered 403 unless the request had `?view=released`. That fixed the earlier client too. But the
  earlier `verify`, and each script that reads only `released` through a tunnel, send the same bytes, and they would all have stopped working.
- **Test.** `server.TestLocalProgramWithAnEarlierTokenGetsNoZeroTotals`;
  `server.TestEarlierGoClientWithAnEarlierTokenGetsNoZeroTotals` (expected to fail).

## Truncates at 2 gib

**The Go client cut an export at 2 GiB.**

An independent tester (a model) found it. `storesum export` wrote 2,147,483,648 bytes and exited with 0. The client also failed on a result of over 256 columns.

- **Cause:** `io.LimitReader` ends with no error. The limit on columns was below what a query can select.
- **Fix:** A longer response is a `too_large` error, for batches too. The size of the data bounds the number of columns.
- **Cost:** None.
- **Test:** `TestExportOverTheSizeLimitIsAnError`, `TestResultWithManyColumnsIsDecoded`
