# An outage of 110 minutes was complete and exact (open for under an hour)

- **Found by** an independent tester (a model). From 16:05 to 17:55 a store lost 31% of its day, and no gap was listed.
- **Cause.** Silence was counted in whole clock hours.
- **Fix.** The gateway also keeps a bit for each five minutes. Sixty silent minutes are a gap wherever they start, if the reference days usually have 30 transactions in them.
- **Failed.** The first version accepted reference hours with transactions in half of their minutes. The fault checker, whose sales come in bursts, then got a gap in a store that had lost nothing. They now need three quarters.
- **Still open.** A shorter outage, or one till of several, needs control totals. At a large store 30 transactions take two minutes, so a shorter threshold would list a late opening or a fire drill.
- **Why no threshold is complete.** A gateway receives the same bytes from a store whose till lost some sales and from one that never made them. Any threshold misses a shorter loss, and only the tills know the difference, which control totals report.
- **Cost.** About 120 bytes of checkpoint for each day.
- **Test.** `gateway.TestOutageOfAnHourIsAGapWhereverItStarts`; expected to fail: `TestOutageOfUnderAnHourIsAGap`
