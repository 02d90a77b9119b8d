# Retention deleted the sale of a missing lane's refund

- **Found by** an independent tester (a model), by reading.
- **Symptom.** Under a window of 4 days, a relay confirmed the void of a sale that was 3 days old, and delivered it 5 days later. The void had no effect, and every day involved was exact. A return, or a void with lines, was booked on its own day instead of its sale's.
- **Cause.** A lane's line is judged by its confirmation time, but raw data was deleted by the gateway's clock.
- **Fix.** The correction window of the deletion ends where a missing lane's claims end. The wait lasts only while that lane's `missing_lane` gap does, and ends a day after the lane's last.
- **Considered and rejected.** Waiting for every `missing_lane` gap: the hole of a replaced relay is never reported, so raw data would stay for good. Flagging the deleted days when a late lane brings an unknown original: returns of unknown receipts are ordinary, and the figure would stay wrong.
- **Cost.** A listed lane that never reports keeps the store's raw data until its days have control totals or are cleared, or the lane is ended. An offline store keeps it likewise.
- **Tests.** `gateway.TestRefundOfAMissingLaneRevisesItsSale`, which failed in all three cases before the fix, and `gateway.TestRetentionWaitsOnlyWhileAMissingLaneIsAwaited`
