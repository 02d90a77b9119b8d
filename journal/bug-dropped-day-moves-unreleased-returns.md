# After a central loss, a damaged cell file moves its day's unreleased returns (open)

An independent tester (a model) found it. Returns of earlier days' sales count on the dropped day. The sales' day is exact without them, although the log links each return to its sale.

- **Cause:** `countDroppedRefunds` raises `LastRefundDay` to the dropped day, so the quarantine holds returns that no cell had. Their excess has no sale day. This is a fault of the fix for doubled refunds.
- **Test:** `gateway.TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale` is expected to fail.
