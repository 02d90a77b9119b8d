# After a restore, a void of an unknown id stays rejected after a whole replay

An independent tester (a model) found it. The void has lines, and names a receipt that the store never had. Its refund counts only if it is sent again, and control totals that omit it end its gap.

- **Cause:** `checkVoid` rejects it while a day is not replayed, and only the arrival of its original resubmits it. `listVoidDays` skips waiting voids.
- **Fix:** Each release resubmits such a void once no day of its window is unreplayed (`resubmitUnknownVoids`). Control totals end the gap of no rejected void.
- **Cost:** One scan of the rejected list a release, after a restore.
- **Test:** `gateway.TestRejectedVoidOfAnUnknownIDCountsAfterAWholeReplay`.
