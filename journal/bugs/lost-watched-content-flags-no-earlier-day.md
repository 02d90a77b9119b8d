# Watched content that vanished unread flagged no earlier day

**Found by** an independent tester (a model). Release 0.5.0 flagged nothing.

**Symptom.** While the relay was down, a till wrote five returns of day 0, and its journal was truncated. Days 2 and 3 were gaps, and day 0 was exact with 0 of 5,000 refund cents.

**Cause.** A loss, and a file that stayed cut or unreadable, made gaps only of their own days.

**Fix.** They follow the rule for [unreadable refunds](../decisions/days-of-unreadable-refunds.md). With the archive restored and each day closed with control totals, the tester's days were exact again, with the refunds.

**Tests.** `watch.TestLostContentFlagsTheDaysThatItsRefundsCanChange`, and the step "truncate spare" of the random histories.
