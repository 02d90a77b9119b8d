# After a disk loss, the sale's day of a rejected return can become exact (open)

An independent tester (a model) found it. The sale day's own control totals end its gap, while the return's day is still one.

- **Cause:** The summary does not say that one gap depends on the other, so both are adopted as independent days.
- **Not attempted:** There was no time. A `LOST_RETURNS` caveat over the window before each adopted `rejected_transactions` gap would be sound, but would follow every rejected sale too.
- **Test:** `gateway.TestSaleDayOfARejectedReturnStaysInexactAfterADiskLoss` is expected to fail.
