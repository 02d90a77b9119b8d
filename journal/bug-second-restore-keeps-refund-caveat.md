# A second restore made a temporary refund caveat permanent

An independent tester (a model) found it. After a restore, a rebuild, a whole replay and agreeing totals, the day was right and had no gap, but stayed inexact.

- **Cause:** `adoptCaveats` kept `UNLINKED_RETURNS` for good.
- **Fix:** Once the disk knows a day's refunds by sale date and has corrected its cells, the day leaves that caveat.
- **Cost:** The correction is in the day cell, and the adopted refund may be in an hour or a category. So those days get `NEGATIVE_REFUND`: their totals are exact, and their refunds by hour or category have no bounds.
- **Test:** `gateway.TestReplayAfterARebuildEndsTheCaveatOfAnUnlinkedRefund`, `TestReplayAfterASecondDiskLossEndsTheCaveatOfAnUnlinkedReturn`
