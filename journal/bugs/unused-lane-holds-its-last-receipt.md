# An unused lane's last receipt was never saved

- **Found by** an independent tester (a model). Release 0.5.0 has it.
- **Symptom.** Two lanes shared a CSV journal, and one sold only on the first day. Under a late window of 24 hours its last receipt stayed unsaved, and every day was `missing_lane`.
- **Cause.** An idle file's receipts ended together, before the close of the latest one's day. Each new day's sales postponed that.
- **Fix.** An idle file ends the receipts of the days that are about to close, as a till's close does, and keeps the later ones open.
- **What remains.** As documented, the file must be idle for an hour. In a store that never closes, it needs a rotation, a close or `--watch-idle-timeout`.
- **Test.** `watch.TestLastReceiptOfAnUnusedLaneEndsBeforeItsDayCloses`.
