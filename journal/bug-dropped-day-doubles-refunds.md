# After a central loss, a damaged cell file doubles its day's refunds

An independent tester (a model) found it. Returns of earlier days' sales counted twice, and true control totals then made those days exact. A gateway that had never connected needed no central loss for it.

- **Cause:** The refunds stay in the cells of the sales, but their refunds-paid cell was on the dropped day. `summarizeCells` counted them on the last day, so the same returns in the log were an excess of their own day. Likewise, later refunds of the dropped day's sales moved to the last day.
- **Fix:** The buffer knows the difference between the two views before the drop. The rest is the dropped day's, and is counted there.
- **Cost:** Several dropped days are compared together with the days between them, which are gaps too if they have refunds to recover. A dropped day's recovered refunds have no category or hour.
- **Test:** `gateway.TestDroppedDayDoublesNoRefundAfterACentralLoss`, `TestDroppedDaysKeepEachRefundOnce`, `TestDroppedDayWithoutRawDataChangesNoLaterRefund`
