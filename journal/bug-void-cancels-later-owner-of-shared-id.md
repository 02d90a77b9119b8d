# A void of a shared id cancelled a sale that was dated after it

- **Found by** an independent tester (a model), on real processes. Two sales shared an id, and the earlier one arrived second, as a conflict. A void between them cancelled the later one if that followed within 10 minutes, and the day was exact after the resubmission.
- **Cause.** The tolerance for till clocks made the id's first owner a candidate, and the latest candidate won. A conflict had no tolerance, so the result depended on the order of arrival.
- **Fix.** The tolerance applies only if no transaction with the id precedes the void. A void that arrived before the conflict makes gaps, and moves at the resubmission.
- **Cost.** If the void's clock really was slow, the resubmission voids the earlier transaction, as it did in the other order of arrival. A void that an earlier release misapplied moves when it is sent again.
- **Test.** `gateway.TestVoidOfASharedIDPrefersAnEarlierConflictToALaterOwner`, `gateway.TestDayOfALaterOwnerIsAGapWhileItsVoidMayMeanARejectedConflict`
