# A late void or negative sale after a rebuild had no effect

- **Found by** an independent tester (a model). It got 200, and its day stayed exact.
- **Cause.** It made the day's excess negative, which was read as an incomplete replay.
- **Fix.** Transactions of intact days bypass the quarantine. Only a record that relinks a return stays in it, since the lost gateway may have made the same link.
- **Cost.** None.
- **Test.** `gateway.TestLateVoidAndNegativeSaleOfAnIntactDayCount`
