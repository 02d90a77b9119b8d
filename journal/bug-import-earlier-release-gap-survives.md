# Import: a gap of the previous release survives its correction

- **Found by** an independent tester (a model). Its row had no number.
- **Cause.** The path hash in the earlier id was ignored.
- **Fix.** A file at that path ends the gap if it adds a receipt with the row's readable time or number. The path alone is no evidence.
- **Cost.** A row with neither, or a deleted one, needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestEarlierReleasesRowWithoutANumberIsResolved.
