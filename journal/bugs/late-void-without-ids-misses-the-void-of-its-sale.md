# Without the deleted ids, a late void misses the day of its sale's void

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** A sale of 100 cents on day 0 had a return of 40 on day 1 and a void on day 3. The return's void was confirmed on day 4 and delivered on day 6. Days 0 to 2 and 4 were gaps for it. Day 3 had no flag, although its void should now refund 100 cents, not 60. With the ids it is flagged.
- **Cause.** `findDeletedDays` finds the sale's voids through the [link of the deleted return](late-void-of-a-deleted-return.md). Without that link it flags only deleted days.
- **Fix.** Without the ids, each day on which a sale of a possible day was voided is a gap too. The daily totals have those times, and outlast the raw data.
- **Rejected.** A scan of the log for voids of deleted sales would read a window for each late refund. The voids' amounts by day miss a void that refunded nothing, after a return of the whole sale.
- **Wrong guess.** A rebuild was thought to give the same result. The lanes then replay the deleted days, and day 3 has its 100 cents.
- **Did not reproduce it.** A delivery on day 7 flagged day 3 even without the ids, probably because that day was deleted by then.
- **Test.** `gateway.TestLateVoidOfADeletedReturnFlagsTheVoidOfItsSaleWithoutIDs`.
