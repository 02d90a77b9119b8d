# A move from a full disk makes a gap

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** A restarted gateway gets an epoch, and its full disk cannot save it. The operator stops it and moves the directory. The day is `gateway_replaced` and keeps 7 of 8 hour rows, although nothing is lost. 0.5.0 is exact: this is a regression of the [quarantine at the claim](../decisions/quarantine-at-the-claim.md).

**Cause.** `quarantineAtClaim` attributes every skipped epoch to the original of a copy, including one of the directory's own claim.

**Open. Proposed fix:** if `SaveEpoch` fails, write the granted epoch into the running mark, whose block is allocated, and count skipped epochs from it.

**Test.** `gateway.TestMoveAfterAnUnsavedClaimIsNoGap`, marked.
