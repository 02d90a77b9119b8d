# Ending a running lane at yesterday flagged the correction window

- **Found by** an independent tester (a model), before the release, as a regression of [another fix](ended-lane-hides-its-only-copies.md).
- **Symptom.** A lane that kept reporting got yesterday as its `to`. Each day of the window stayed unverified.
- **Cause.** The seconds between its last claim and the edit became a loss at once.
- **Fix.** If the lane is still listed and its last claim is at most a minute old, that time is a loss only if no claim covers it within a day.
- **Considered and rejected.** Waiting for any listed lane: a takeover forgets the wait, and would hide hours of a dead lane. Ignoring the last minute: the wait is as cheap, and still flags a lane that dies in it.
- **Cost.** The window is [flagged during the wait](lane-that-dies-before-its-end-leaves-days-exact.md). A lane that is stopped before such an edit still flags the window, since it may have confirmed lines after its last claim.
- **Test.** `gateway.TestBackdatedEndOfAReportingLaneAwaitsItsNextClaim`
