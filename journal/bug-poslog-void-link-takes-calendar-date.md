# POSLog: void link takes calendar date

- **Found by** an independent tester (a model). A post-void whose link had no date cancelled the next day's receipt.
- **Cause.** The link took the date in `EndDateTime`.
- **Fix.** It takes the void's business date.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogVoidLinkDefaultsToTheBusinessDate.
