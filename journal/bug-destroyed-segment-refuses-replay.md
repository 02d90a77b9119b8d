# The replay of a sale in a destroyed log segment was a conflict

- **Found by** an independent tester's random load (a model), in the fixes for restores. The sale's void was intact, and the day could never be verified.
- **Cause.** A segment without a readable transaction was deleted at once, and its lost range with it. The id then looked like that of an expired, voided sale.
- **Fix.** A segment that ends with lost records is deleted only together with the next one.
- **Cost.** Its raw data stays a day longer.
- **Test.** `gateway.TestSaleOfADestroyedSegmentCanBeReplayedDespiteItsVoid`
