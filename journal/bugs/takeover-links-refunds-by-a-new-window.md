# A takeover links refunds by a new correction window

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** After an edit of `correction_window_days` from 14 to 7, or from 7 to 14, a takeover moved 1,200 cents of refunds between two exact days. After one from 30 to 4, it deleted the refunds of 12 voids.
- **Cause.** The links, and the test for an original before the replay, used the current window. That test also ignored that a void finds its original for a day longer, which needs no edit.
- **Fix.** The outboxes keep the edits, and a refund has the window of its own time. An edit records what had been deleted, since a raised window cannot reach that. See [the rule](../decisions/replay-changes-no-settled-day.md).
  A gateway notes an edit only once it has claimed an epoch: a standby gets every old edit at its takeover, and would date them then.
- **One more place** showed in 1 of 600 new random histories, as a flag of a settled day. An old disk had a void, and a replay saved its sale under a reuse suffix, since the void was outside the lowered window. So the void took effect twice.
  A first guess, that the day lacked the sales of its refunds, changed nothing.
- **And one** in the next 600: a raised window moves `revisable_since` back over deleted days, so a replay linked a late return to one of them without a flag. Those days count as settled too. An earlier flagged day then took the remainder, and the return's day changed, so none does while a day is refuted.
- **Test.** `recovery.TestRaisedWindowLetsNoReplayLinkALateReturnUnflagged`, `recovery.TestOldDiskAppliesNoVoidTwiceAfterALoweredWindow`, `gateway.TestTakeoverLinksARefundByTheWindowOfItsTime`, `TestReplayWithoutTheSalesOfALongerWindowKeepsTheirRefunds`, `TestVoidOfASaleOnTheDayBeforeTheReplayKeepsItsRefund`, `TestReplayThatDiffersFromASettledDayFlagsItAndMovesNoRefund`.
