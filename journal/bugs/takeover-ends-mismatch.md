# A takeover ended a mismatch with control totals

- **Found by** an independent tester (a model).
- **Symptom.** Totals said 80,000 cents and the day had 60,000. After a takeover it was exact if the close was offline, or once any one field agreed.
- **Cause.** The totals were only on the lost disk, and lanes ended the `gateway_replaced` gap that guarded an adopted mismatch.
- **Fix.** A mismatch without its totals ends only on totals that can verify the day. [Outboxes keep it](../decisions/doubts-in-outboxes.md).
- **Tried and considered.** Setting that condition at the adoption would miss the other paths that discard totals, so it follows from any mismatch that has none.
- **Test.** `gateway.TestTakeoverKeepsTheGapsThatNoReplayBrings`
