# A backdated end of a lost lane hid its return

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A cut-off relay confirmed a return and was lost. Two days after its `to`, the operator entered that `to`. The sale's day stayed exact without the refund.
- **Cause.** The unreported time up to a `to` [became a loss](ended-lane-hides-its-only-copies.md) at the release that ended the next day. That release preceded the edit, which itself judged only the days after the `to`.
- **Fix.** An edit that sets a `to` whose next day has ended judges the lane at once, also when a successor applies it.
- **Cost.** Changing one past `to` to another flags the window of an unreported time again.
- **Test.** `gateway.TestBackdatedEndOfALostLaneFlagsTheWindowBeforeTheLoss`
