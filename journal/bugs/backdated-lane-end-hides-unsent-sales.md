# A backdated end of a lane hid its unsent sales

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A lane got a backdated `to` while its store was offline, and a standby with an older bundle took over. That lane's unsent sales from after the `to` were missing without a flag.
- **Cause.** The catalog lacked the revision of a lane edit, so the successor assumed that the lost writer knew it.
- **Fix.** [The catalog records lane edits](../decisions/lane-edits-in-the-catalog.md), and the guess is deleted.
- **Test.** `gateway.TestSuccessorFlagsUnsentSalesAfterABackdatedEndOfTheirLane`
