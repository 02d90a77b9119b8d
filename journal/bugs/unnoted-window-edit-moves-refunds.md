# A window edit that the lost gateway has not noted moves refunds

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The window was lowered while the store was offline, and the standby took over. Acked refunds of 1,200 cents vanished or changed their day, and the days stayed exact.
- **Cause.** A disk that had never claimed knew no previous window, so it noted no edit, and replayed every refund under the new window.
- **Fix.** The first window counts as an edit, so each outbox has the window of the lost gateway. The successor's own window then applies from its claim on.
- **Cost.** Each reply to a lane has about 20 more bytes of doubts, and each outbox saves them once.
- **Still open.** A window that was raised under 0.5.0 is in no checkpoint and no outbox, so a takeover after the upgrade links earlier refunds under the longer window. Proposed, not built: flag both days when a refund without a confirmed window changes the refunds of a whole adopted day.
- **Test.** `gateway.TestEditThatOnlyTheSuccessorReceivesMovesNoRefund`, and every fifth seed of `recovery.TestRandomTakeoversChangeNoExactDay`. Marked: `gateway.TestWindowRaisedBeforeTheUpgradeMovesNoRefund`.
