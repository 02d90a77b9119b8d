# A takeover ended the gap of rejected sales

- **Found by** an independent tester (a model).
- **Symptom.** A day that lacked 15 misdated sales, or a refused import, became exact after a takeover.
- **Cause.** `adoptLaneCoverage` dropped adopted rejection gaps, expecting the replay to list them again. Old dates counted as duplicates, unreadable ones moved to the day of the replay, and no outbox has a reported receipt.
- **Fix.** The gap stays until totals verify the day, and [outboxes keep it](../decisions/doubts-in-outboxes.md) while the store is offline.
- **Test.** `gateway.TestTakeoverKeepsTheGapsThatNoReplayBrings`
