# A backdated end of a lane hides its unsent sales (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** If a lane gets a backdated `to` while its store is offline, and a standby with an older bundle then takes over, that lane's unsent sales from after the `to` can be missing without a flag.
- **Cause.** The catalog lacks the revision of a lane edit, so the successor assumes that the lost writer knew it.
- **Control.** The test passed once with this change: no unrelated revision before the edit.
- **Test.** `gateway.TestSuccessorFlagsUnsentSalesAfterABackdatedEndOfTheirLane`, expected to fail.
