# After a central loss, a damaged cell file doubles its day's refunds (open)

An independent tester (a model) found it. Returns of earlier days' sales count twice, and true control totals then make those days exact. A gateway that has never connected needs no central loss for it.

- **Cause:** The refunds stay in the cells of the sales, but their refunds-paid cell was on the dropped day. `summarizeCells` counts them on the last day, so the same returns in the log are an excess of their own day. An adoption from intact aggregators undoes that.
- **Test:** `gateway.TestDroppedDayDoublesNoRefundAfterACentralLoss` is expected to fail.
