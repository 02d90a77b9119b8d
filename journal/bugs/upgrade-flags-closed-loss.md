# An upgrade flagged a closed loss again

- **Found by** an independent tester (a model), before the release.
- **Symptom.** A relay's loss had been closed with control totals under 0.5.0. After the upgrade that day was partial, and the window before it unverified.
- **Cause.** 0.5.0 reported a loss as a hole in its claims. The upgraded relay reported it as a loss, which the gateway took for a new one.
- **Fix.** A loss that the cursor already had as a hole, and whose days are verified, is not flagged again.
- **Considered and rejected.** Skipping each loss whose days are verified: a day can be closed while its relay is down, and the window before it still needs its flags.
- **Cost.** The window before such a loss keeps the verdict of 0.5.0.
- **Test.** `gateway.TestUpgradedRelayReopensNoClosedLoss`
