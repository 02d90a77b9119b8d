# A repeated delivery applied a void that was resolved

- **Found by** an independent tester (a model), whose differential test sends one stream to stores with different faults.
- **Symptom.** A void waited for its original, and the operator resolved it. A relay restarted on an empty directory, and the original arrived. The day was exact with a refund of 1588 cents that the store without the fault lacked. A Go test showed the same after a takeover.
- **Cause.** A waiting void counted as a verdict that every delivery repeats. Its resolution is not repeated, and nothing recorded it. The [rule for conflicts](repeated-delivery-saves-a-conflict.md) missed it, since such a void marks no day.
- **Fix.** The resolution is a shared verdict. A repeat that the origin's cursor covers is a duplicate. Any other repeat waits again, and becomes a `conflict` if it would take effect. A resubmission, or a new delivery from a till, withdraws the verdict.
- **Rejected rules.** A duplicate on the cursor alone can drop a void that this disk never had. A conflict at once would make a gap of each resolved void at a clean takeover.
- **Cost.** Resolved voids share the 256 keys of the resolved lines. An evicted key brings the old behaviour back. No format changes.
- **Tests.** `gateway.TestRepeatedDeliveryAppliesNoResolvedVoid`, `TestTakeoverAppliesNoResolvedVoidUnflagged` and `TestResolvedVoidIsAppliedOnPurposeAndIsNoGapWithoutItsOriginal`.
