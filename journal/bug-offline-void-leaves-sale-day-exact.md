# A void before a new disk's first connection leaves its sale's day exact

An independent tester (a model) found it. The void has lines and gets 200. Its refund counts on no day until a replay, and only the days of the replacement are gaps.

- **Cause:** The quarantine holds the void. `listAwaitedDays` covers only rejected voids, and `listUnlinkedCaveats` only returns.
- **Fix:** A quarantined void without an original that is later than the adopted cells lists the same days as a rejected one. A caveat would not do, since the original may be a return, whose void changes the refunds by return date too. A void on an intact day, which the quarantine does not hold, had the same fault, and is now rejected until the replay (`TestVoidOnAnIntactDayWaitsForAnAdoptedOriginal`).
- **Cost:** Up to a window of days is partial until the replay. The margins have one more field. `TestVoidOfAnAdoptedReturnBeforeTheFirstConnectionIsNoSecondRefund` had expected the original's day to be no gap.
- **Test:** `gateway.TestVoidBeforeTheFirstConnectionFlagsTheDayOfItsSale`.
