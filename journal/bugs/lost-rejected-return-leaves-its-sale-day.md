# After a takeover, a sale's totals end the gap of its rejected return

- **Found by** an independent tester (a model), by reading. The test reproduced it.
- **Symptom.** A reported return made gaps of its day and of its sale's day. After a takeover, the totals of the sale's day made that exact, although the return was still missing.
- **Cause.** A successor has only the days of the lost entries, and ended each gap by that day's totals. Without lanes, the unproven day of the return keeps the earlier one flagged. Lanes prove it.
- **Fix.** Each such day with lanes counts as an evicted refund of the earlier ones in its window, so those wait for its totals too.
- **Cost.** Two unrelated gaps in one window end together, and a clearing of the later one leaves the earlier one to a clearing.
- **Test.** `gateway.TestTotalsOfASalesDayEndNoGapOfALostReportedReturn`.
