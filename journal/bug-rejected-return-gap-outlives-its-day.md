# The sale's day of a rejected return stayed a gap

An independent tester (a model) found it. Control totals ended the gap of the return's own day, but the sale's day needed new totals too.

- **Cause:** The entry listed its original's day independently of its own.
- **Fix:** A release forgets the original once the entry's own days are verified, since their totals count the refund.
- **Rejected:** Only omitting that day from the listing. The entry's eviction would have listed it again.
- **Cost:** None.
- **Test:** `gateway.TestTotalsOfARejectedReturnsDayEndTheGapOfItsSale`
