# A day's control totals ended the gap of a later watched refund

**Found by** an independent tester (a model). Release 0.5.0 has no such gap at all.

**Symptoms.** A void of day 0 was torn inside its `original_id` on day 1. The tills' routine close of day 0 made that day exact with 30,000 of 29,000 cents.
After a lane's rename, 12 returns named day 0's sales under the new name. That day's totals made it exact with 30,000 of 18,000 cents.

**Cause.** The watcher's gap lines were malformed sales, whose gap ends with its own day's totals. Those do not count a later refund.

**Fix.** A line for a day that a refund can change is a malformed void, as that of a rejected void with a readable original already was. No totals end its gap. That needs no new format.

**Not chosen.** Ending the gaps with the totals of the refund's day, as an import does. Totals need not count the void of another day's sale, and those of a renamed lane agree while its returns are on the wrong day.

**Cost.** After restoring a lost file, an operator resolves the entries, and no longer sends each day's totals. That includes the day of the loss, and a false gap.

**Tests.** `gateway.TestControlTotalsEndNoGapOfAWatchedRefundOfALaterDay`, `watch.TestReturnOfAReceiptOfARenamedLaneIsAGap`. The random histories count only a void as the gap of a lost refund.
