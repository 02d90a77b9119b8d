# A window edit that the lost gateway has not noted moves refunds

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The window was lowered while the store was offline, and the standby took over. Acked refunds of 1,200 cents vanished or changed their day, and the days stayed exact.
- **Cause.** A disk that had never claimed knew no previous window, so it noted no edit, and replayed every refund under the new window.
- **Fix.** The first window counts as an edit, so each outbox has the window of the lost gateway. The successor's own window then applies from its claim on.
- **Cost.** Each reply to a lane has about 20 more bytes of doubts, and each outbox saves them once.
- **Second fix.** A window that was raised under 0.5.0 is in no checkpoint and no outbox. But the refunds by sale date of a whole adopted day rarely fall other than through the void of a return.
  Such a fall now refutes the day, as any difference does on a settled day: the refunds stay, and it and the earlier days of the window are flagged until it has control totals.
  The first attempt compared every whole day, and flagged 2 of 80 random failovers falsely, probably beside a pending relink. So the rule holds only for the days up to the upgrade, which each version now states.
- **A lowered window** moves refunds the other way, as another independent tester (a model) showed on real processes. The same rule finds the fall on their sales' days. That left the open day exact and 2,140 cents off, so such a fall now also flags the days up to the upgrade that were not whole (`gateway.TestWindowLoweredBeforeTheUpgradeFlagsTheMovedRefundsAndTheOpenDay`).
  If only the open day has such refunds, nothing shows the edit, and they get the current window.
- **Cost.** A recovered sale whose return had overtaken it flags that return's day too, up to the upgrade. Exempting each window with a new sale was tried first, and hid the move.
- **Still open** beside new refunds of the day's own sales that are at least as high. The cells do not show which refunds they hold. Marked: `gateway.TestWindowRaisedBeforeTheUpgradeMovesNoRefundBesideNewRefunds`.
- **Test.** `gateway.TestEditThatOnlyTheSuccessorReceivesMovesNoRefund`, `gateway.TestWindowRaisedBeforeTheUpgradeMovesNoRefund`, and every fifth seed of `recovery.TestRandomTakeoversChangeNoExactDay`.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
