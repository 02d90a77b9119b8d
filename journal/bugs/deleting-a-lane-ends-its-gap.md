# Deleting a lane ended its gap

- **Found by** an independent tester (a model).
- **Symptom.** After a dead machine's lane was deleted from the chain file, the days of its lost sales were exact.
- **Cause.** `refreshLaneCoverage` derived past gaps from the current catalog.
- **Fix.** The gateway compares the lanes with those that it saved. A day that loses an unreported lane stays a gap, also through a takeover.
- **Tried and considered.** Rewriting a deletion as `to: today` in the chain file would miss an earlier `to` or a later `from`.
- **Test.** `gateway.TestRemovalOfALaneEndsNoGap`
