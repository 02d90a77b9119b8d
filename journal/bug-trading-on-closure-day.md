# Sales on a closure day were missing from an exact answer

An independent tester (a model) found it. An offline store traded during a declared closure, and the day was a complete, exact 0.

- **Cause:** Coverage and comparisons expected no release on a closure day, but the gateway accepts its sales.
- **Fix:** A closure explains silence and ends like-for-like pairing; its hours must be released like any others. Rejecting the sales was not tried: a store that opens anyway must record them.
- **Cost:** A gateway that is off during a closure is behind until it reconnects or its days are cleared.
- **Test:** `TestClosureDoesNotExcuseAnUnreleasedHour`, `TestAbsentMemberIsNotZeroWhileAStoreIsBehindOnAClosureDay`
