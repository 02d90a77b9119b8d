# A replayed void of an unknown sale was subtracted twice

- **Found by** an independent tester (a model). The lost gateway had cancelled a sale of the day before. The replay refunded it too, and control totals verified the day.
- **Cause.** A void with lines of an unknown id counts as a return, and a cancellation leaves no refund to compare it with.
- **Fix.** The quarantine keeps such a void out of the excess until its original arrives, and the day stays a gap. Rejecting it on arrival was the first plan, but a replay can precede the adoption. The first version let the undo of a deleted void make that sum negative, which released a refund too many; a random load found it. A reviewer (a model) showed that a void whose original never existed then never counted, so the doubt now ends once the earlier days are on the disk. The same reviewer found that a void which a new disk saved before its first connection escaped the check; it is quarantined too.
- **Cost.** The sale's day must be replayed too.
- **Test.** `gateway.TestReplayedVoidOfAnUnknownSaleIsNoRefund`, `TestUndoOfADeletedVoidAddsNoRefundToTheExcess`, `TestVoidOfAnIDThatNoAdoptedDayCanHoldCountsAsARefund`, `TestVoidOfAnAdoptedReturnBeforeTheFirstConnectionIsNoSecondRefund`
