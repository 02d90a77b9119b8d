# After a takeover, voids hide the late originals of lost refunds

Open.

- **Found by** an independent tester (a model), on real processes. 0.5.0 has it too.
- **Symptom.** A lane is cut off with 12 sales and 12 voids of that day's other sales. The returns of the new sales are refused, and a takeover loses their entries. The lane delivers, and the day is exact without the returns.
- **Cause.** `noteRecoveredOriginals` tests the net gain of footfall. The adopted cells have no count of cancellations to compare.
- **Rejected,** not built. Taking each arrival on a `missing_lane` day for a gain: a replayed sale is an arrival too. Counting the sales beyond each lane's adopted cursor needs new state that outlasts a restart and a second takeover.
- **Test.** `gateway.TestVoidsHideNoLateOriginalOfALostRefund`, marked.
