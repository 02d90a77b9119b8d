# The accepted loss of a deleted store without a state was exact

- **Found by** an independent tester (a model) of the fix for restores.
- **Symptom.** The answer had 258,112 of 505,565 cents and no gap.
- **Cause.** A gap needs a summary, and a removed store without one is expected on no day.
- **Fix.** Accepting the loss sets `has_history`.
- **Cost.** A mistyped id that was not revoked before the backup makes past totals partial until [its days are cleared](bug-stateless-store-cannot-be-cleared.md).
- **Test.** `cases.TestAcceptedLossOfARemovedStoreWithoutAStateIsPartial`
