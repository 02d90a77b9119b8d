# After a disk loss, the sale's day of a rejected return became exact

An independent tester (a model) found it. The sale day's own control totals ended its gap, while the return's day was still one.

- **Cause:** The summary does not say that one gap depends on the other, so both were adopted as independent days.
- **Fix:** A rejected refund lists its sale's day too. So each adopted `rejected_transactions` day that follows another within the correction window counts as a day of lost returns. Its `LOST_RETURNS` caveat stays while the day is such a gap.
- **Rejected:** A caveat before every adopted rejection would follow each single rejected sale too.
- **Cost:** Two days with rejected sales also get the caveat after a restore, until their control totals arrive, or for good after a clearing. A rejection also prolongs the caveat of a lost day. No format changes.
- **Test:** `gateway.TestSaleDayOfARejectedReturnStaysInexactAfterADiskLoss`
