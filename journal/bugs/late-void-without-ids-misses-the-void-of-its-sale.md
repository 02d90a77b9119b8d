# Without the deleted ids, a late void misses the day of its sale's void

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** A sale of 100 cents on day 0 had a return of 40 on day 1 and a void on day 3. The return's void was confirmed on day 4 and delivered on day 6. Days 0 to 2 and 4 were gaps for it. Day 3 had no flag, although its void should now refund 100 cents, not 60. With the ids it is flagged.
- **Cause.** `findDeletedDays` finds the sale's voids through the [link of the deleted return](late-void-of-a-deleted-return.md). Without that link it flags only deleted days.
- **Open.** No fix was tried. Proposed: if the return is unlisted, also flag the day of each retained void whose sale is deleted.
- **Did not reproduce it.** A delivery on day 7 flagged day 3 even without the ids, probably because that day was deleted by then.
- **Test.** Marked: `gateway.TestLateVoidOfADeletedReturnFlagsTheVoidOfItsSaleWithoutIDs`.
