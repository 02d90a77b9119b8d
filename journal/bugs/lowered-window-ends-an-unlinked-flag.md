# A lowered correction window ended the flags of an unlinked return

**Found by** an independent tester (a model), before the release.

**Symptom.** A till's return of an imported sale of 9 days before flagged both days. After `correction_window_days` fell to 5 and the gateway restarted, both were exact, with the refund on the wrong day.

**Cause.** The sale's possible days were recomputed from the current window. Only a cache had kept the earlier range.

**Fix.** The window of a day's refunds reaches back to the first day that is already flagged for them.

**Open.** The flags are first computed when the return's day ends. If the window is lowered before that, nothing records the longer one. A fix needs the window of each day in the checkpoint, and was not attempted. `gateway.TestWindowLoweredOnTheDayOfAnUnlinkedReturnFlagsBothDays` is marked.

**Test.** `gateway.TestLoweredWindowKeepsTheFlagsOfAnUnlinkedReturn`.
