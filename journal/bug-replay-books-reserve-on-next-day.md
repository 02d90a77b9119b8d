# A replay booked the lost reserve on the next day

- **Found by** an independent tester (a model). Both days were complete and listed as posted late, and neither had its own total.
- **Cause.** The excess is a difference of sums with no shoppers, so it needed another day's to cover it.
- **Fix.** An adopted `reserved_hours` entry proves that `k` buyers of that hour are in no cell. Once control totals show a whole replay, the excess has them all, and leaves on its own day, outside the breakdown.
- **Limit.** The proof fails if part of the excess has left before, a replayed void cancels a sale of that hour, the day is joined with another, the reserve was a day cell's part, or `min_shoppers` was ever raised. The excess may then be one basket, so it is posted late like any remainder under `k`.
- **Rejected.** Bounding the shoppers by the excess's amount fails for a reserve of small lines, and makes a folding decision depend on amounts.
- **Cost.** One quarantine field.
- **Test.** `gateway.TestReplayBooksTheLostReserveOnItsOwnDay`, and `lost_reserve_test.go`
