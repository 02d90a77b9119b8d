# After unrelated log damage, an old void cancelled a sale that reused an id

- **Found by** a reviewer (a model), by reading the code, and reproduced on real processes. The deleted sale's day also lost its refund, and was exact with 60,000 cents for 59,000.
- **Cause.** Any lost range disabled the [check of a reused id](bug-old-void-cancels-new-sale.md), since the transaction might be the replay of a lost one.
- **Fix.** It is a replay only if a lost range precedes the void, and the void is not linked to a sale that retention has deleted.
- **Second fix.** The void of a return, or of a sale outside its window, has no such link, so earlier damage still let it cancel the new transaction. A replay must now also fit the void's effect: a return of the same day, or a sale outside the window.
- **Test.** `gateway.TestUnrelatedLogDamageLetsNoOldVoidCancelAReusedID`, `gateway.TestUnrelatedLogDamageLetsNoVoidPastItsWindowCancelAReusedID`, `gateway.TestLostOriginalOfAVoidWithoutALinkCanBeReplayed`
