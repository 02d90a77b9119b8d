# A second restore makes a temporary refund caveat permanent (open)

An independent tester (a model) found it. After a restore, a rebuild, a whole replay and agreeing totals, the day is right and has no gap, but stays inexact.

- **Probable cause:** `adoptCaveats` keeps `UNLINKED_RETURNS` for good, and the summary does not say that `unlinked_days` set it.
- **Not attempted:** There was no time.
- **Test:** `gateway.TestReplayAfterARebuildEndsTheCaveatOfAnUnlinkedRefund` is expected to fail.
