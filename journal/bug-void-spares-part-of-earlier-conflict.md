# A void spared a conflict that precedes its id's owner

An independent tester (a model) found it with random orders of arrival, in 6 of 300 cases. An exchange is a conflict with a later-dated sale. Its void arrived before the resubmission, and the exchange's return stayed in an exact answer. Without lines, the void stayed `invalid` through every resubmission.

- **Cause:** Only conflicts that are dated after the id's first owner could have a void. Any other void counted as a return of its own lines.
- **Fix:** `selectOriginal` is the one rule for new and saved voids: the latest transaction with the id up to the void. A conflict that takes over a void also undoes the refund of its lines.
- **Cost:** Such a void is now a `conflict` until it is resubmitted. No format changes.
- **Tests:** `gateway.TestVoidWithLinesVoidsAnExchangeThatPrecedesTheOwnerOfItsID`, `TestVoidsOfASharedIDHaveOneResultInAnyOrderOfArrival`
