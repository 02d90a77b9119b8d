# The lost void of a deleted sale is taken for a refunded cancellation (fixed later)

- **Found by** two independent testers (models), with random faults on real processes and a window of 4 days. Net sales were 1,414 cents high after log damage and later checkpoint damage, and 4,634 cents high after the restore of an old backup, 2,253 of them from this cause. Both answers were partial.
- **Cause.** The adopted cells have the void's refund, and no replay restores it once its sale is deleted. If the joined days also have a replayed cancellation, `computeVoidOffset` explains the shortfall as a wrong guess, and adds it to the sales. `mayHaveLostVoidEffects` prevents that only in a quarantine with the reason `damaged_log`, and the next restore replaces that reason.
- **Rejected, by reading.** Without the test of the reason, a store that has deleted any raw data gets no offset, so ordinary replays with voids fall short again. A test for a `damaged_log` gap does the same to each restore after log damage, and ends with a clearing. A test for a rejected void ends with the entry's eviction, which preceded the second fault here.
- **A fix needs** a lasting record of the days that have a void without a known effect, which also survives checkpoint damage.
- **Test.** `gateway.TestRestoreAfterLogDamageKeepsTheVoidOfADeletedSale`, `gateway.TestReplayOnAnOldBackupKeepsTheVoidOfADeletedSale`, expected to fail
- **Possibly the same.** One of 100 seeds of an independent tester's random load, with log damage and later restores, ends 2,342 cents too high in a partial answer. It does so in 6 of 30 runs on 2bed0dd, and 3 of 30 on 7f8b42d. It was not traced.
- **Later.** The marked tests pass: [the signed balance](signed-balance.md) has no offsets.
