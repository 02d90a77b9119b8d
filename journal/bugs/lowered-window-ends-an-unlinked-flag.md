# A lowered correction window ended the flags of an unlinked return

**Found by** an independent tester (a model), before the release.

**Symptom.** A till's return of an imported sale of 9 days before flagged both days. After `correction_window_days` fell to 5 and the gateway restarted, both were exact, with the refund on the wrong day.

**Cause.** The sale's possible days were recomputed from the current window. Only a cache had kept the earlier range.

**First fix.** The window of a day's refunds reached back to the first day that was already flagged for them. The flags are first computed when the return's day ends, so a window that was lowered on that day left both days exact.

**Fix.** Each day keeps the longest window under which one of its records arrived. The origins of a deleted day stay while an open day's window has it.

**Rejected.** `longer_window_days` expires by the clock, so a gateway that is off for long could lose it first. It would also flag returns that arrive after the edit.

**Tests.** `gateway.TestLoweredWindowKeepsTheFlagsOfAnUnlinkedReturn`, `gateway.TestWindowLoweredOnTheDayOfAnUnlinkedReturnFlagsBothDays`.
