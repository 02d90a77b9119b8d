# Earlier history made the days after it exact zeros

- **Found by** an independent tester (a model). That lasted until the next hourly release.
- **Cause.** `recording_since` moved at once, and silence only at a run.
- **Fix.** One version has both.
- **Cost.** None.
- **Test.** `gateway.TestEarlierHistoryListsTheSilenceAfterItAtOnce`
