# A damaged checkpoint lost days that were never acked

- **Found by** an independent tester (a model). After 39 days offline, a rebuild lacked 9 of them.
- **Cause.** Raw data was deleted without an ack, so the checkpoint and the day files were the only copy.
- **Fix.** A segment stays until every cell that can hold its transactions is acked.
- **Limit.** Sales that stay unreleased for a whole window are still reduced to sums in the checkpoint. Their days are withheld centrally, and become gaps.
- **Cost.** An offline store keeps shopper hashes past the window, within the 32 GiB limit.
- **Test.** `gateway.TestUnackedDaysSurviveADamagedCheckpoint`
