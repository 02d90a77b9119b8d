# A clearing leaves an earlier rejection's day a gap (open)

- **Found by** the fault checker, at seeds 3103 and 3201, and then [accepted by its operator](../decisions/fault-checker-operator.md). A second reader (a model) reproduced it in a test.
- **Symptom.** Sales of days 1 and 3 are rejected, and a takeover follows. Day 1 gets its sale and agreeing totals, and day 3 is cleared. Day 1 stays `rejected_transactions`. Without the takeover it is exact.
- **Cause.** The successor has only the days of the rejections. Since 6e506993 it assumes that the later one was a refund of the earlier day, which only the later day's totals rule out.
- **No fix was tried.** A lost return of day 1 gives the successor the same days, and needs the gap. The outboxes and the summary would have to say which days had a rejected refund.
- **Designed, and not built.** Both could list the days that no other rejection refunds. But a day leaves that list without any new gap: by a second rejection on a day that is a gap already, or when a rejected refund's original arrives. The first needs a new wait for a copy, and the second has no request to hold. A takeover before that copy would make a wrong day exact.
- **Test.** `gateway.TestTotalsEndTheGapOfALostRejectionBeforeAClearedOne`, marked.
