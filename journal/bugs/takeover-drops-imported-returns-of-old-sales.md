# A takeover left an old day exact without its imported returns

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** An offline gateway imported 12 returns of sales before the correction window, and the standby took over. Only the returns' day was flagged.
- **Cause.** The [announcement of history](takeover-forgets-a-second-import.md) had only each line's own day.
- **Fix.** It also has the days before the window that a new refund changes through its retained original.
- **Rejected.** Announcing all that a refund of that day can revise would put the permanent caveat `OUTSIDE_LANES` on two windows.
- **Cost.** Each refund in history looks up its original once more. An import can wait for one more copy of its mark whenever a batch reaches another old day.
- **Test.** `gateway.TestTakeoverFlagsTheOldDayThatImportedReturnsRevise`
