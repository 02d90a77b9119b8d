# The ordinary day close ended the only gap of a lost void (fixed later)

An independent tester (a model) found it. The void of an earlier day's sale was lost with a disk, or its effect with one bit. The tills' totals did not count such voids, so they verified the day.

- **Cause:** Control totals need not count that void. A salvage did not derive the effects of intact voids again.
- **Fix:** A salvage does so for each void without an effect. If the adopted version withheld refunds, the caveat of lost returns stays until the disk has a refund of those days.
- **Failed:** The first version forgot the awaited refunds at the next restore of a backup, which ended the caveat. The second forgot them at a rebuild, which now keeps those of a readable checkpoint.
- **Cost:** One more checkpoint field. Such a store's earlier refunds by sale date are inexact until a replay, even after totals that agree.
- **Open:** Totals that do not count such voids cannot reveal one that no version reported, or that another refund of its day hides. A second lost disk or an unreadable checkpoint also ends the caveat once totals have ended the gap, since the summary does not say which days await a refund. Awaiting one in the caveat's whole range would end at any other refund of the window, so it was not built. Only the documented replay recovers it. Expected to fail: `gateway.TestVoidThatIsLostBeforeAnyReleaseOutlastsTotalsThatOmitIt`, `TestCaveatOfALostVoidSurvivesASecondDiskLoss`.
- **Test:** `gateway.TestVoidWhoseEffectIsDamagedTakesEffectAgain`, `TestTotalsWithoutALostVoidDoNotEndTheCaveatOfItsSale`, `TestCaveatOfALostVoidSurvivesTheRestoreOfABackup`, `TestCaveatOfALostVoidSurvivesARebuild`
- **Later.** The marked tests pass: under [the signed balance](signed-balance.md), a restore leaves its correction window unverified until it is proven.
