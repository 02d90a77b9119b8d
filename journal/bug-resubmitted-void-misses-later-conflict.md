# A resubmitted void stayed on the wrong conflict

An independent tester (a model) found it. Three sales share an id. The third's void was resubmitted before that sale arrived, so it voided the second for good, in an exact answer.

- **Cause:** `checkSharedOriginalID` saves the void under the second's suffixed id. Only the voids of an id's first owner were reassigned, and only that owner's day became a gap while the third was rejected.
- **Fix:** A void that has a suffix of its own was resubmitted, so a later conflict can take it over too. The day of whichever transaction holds the void is a gap until then.
- **Rejected:** Saving the void under the id that was sent. The index finds only 256 voids of one id, and log damage could move the void to the first owner.
- **Cost:** One more index lookup for each earlier conflict of the id. A void that was sent with a suffixed `original_id`, and whose own id was a conflict, is read as if it had been sent without that suffix.
- **Tests:** `gateway.TestResubmittedVoidMovesToALaterConflict`, `TestDayOfAConflictIsAGapWhileItsVoidMayMeanARejectedOne`, `TestVoidsOfASharedIDHaveOneResultInAnyOrderOfArrival`
