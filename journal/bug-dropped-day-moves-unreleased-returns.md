# After a central loss, a damaged cell file moves its day's unreleased returns

An independent tester (a model) found it. Returns of earlier days' sales counted on the dropped day. The sales' day was exact without them, although the log links each return to its sale.

- **Cause:** `countDroppedRefunds` raises `LastRefundDay` to the dropped day, so the quarantine holds returns that no cell had. Their excess has no sale day. This was a fault of the fix for doubled refunds.
- **Fix:** The checkpoint is intact, so it shows which refund lines were unreleased. `reapplyRecord` folds those with their sales, and counts them so that they are no excess.
- **Rejected:** Raising `LastRefundDay` only for a day with released refunds would still move the unreleased returns of that day.
- **Cost:** These refunds have no hour or category. An adoption of central cells still books a quarantined, unreleased return on its own day.
- **Test:** `gateway.TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale`
