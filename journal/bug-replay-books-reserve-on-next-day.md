# A replay books the lost reserve on the next day (open)

- **Found by** an independent tester (a model). Both days are complete and listed as posted late, and neither has its own total.
- **Cause.** The excess is a difference of sums with no shoppers, so it needs another day's to cover it.
- **Considered.** The adopted `reserved_hours` suggest that a whole excess has `k` shoppers. But part of it may have left after a partial replay, or been voided, and the rest could be one basket. That was not built.
- **Test**, expected to fail. `gateway.TestReplayBooksTheLostReserveOnItsOwnDay`
