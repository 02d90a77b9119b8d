# A replay or a backup revived a transaction that a later day had voided

An independent tester (a model) found it. A return or sale of one day was voided on the next. After a restore only its own day was listed, so it counted again, and true control totals made the day exact.

- **Cause:** A void lowers the adopted sums of its original's day, but is in the journal of its own. A day report may precede it.
- **Fix:** A day that counts more than the adopted cells had stays a gap, and so do the unreplayed days of the window after it, until those are replayed or cleared.
- **Cost:** The replay of an earlier day that finds lost transactions needs the later days too. Three tests had expected those to be no gaps. One more checkpoint field.
- **Open:** A later day counts as replayed if the disk has its adopted sums. A void that is that day's only missing transaction changes none of them, and is not noticed. Waiting for every later day would need a replay of days that the backup has whole, whose end the gateway cannot see. Expected to fail: `gateway.TestVoidThatIsTheOnlyLostTransactionOfItsDayIsNoticed`.
- **Test:** `gateway.TestTransactionThatAnUnreplayedDayVoidedKeepsItsDayAGap`
- **Later.** The marked test passes: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
