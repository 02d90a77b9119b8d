# A damaged WAL did not count as a loss

- **Found by** an independent tester (a model).
- **Symptom.** One replica missed an ack, one lost its disk, and one had a flipped byte in its WAL, which it logged. A day was exact with 60,000 of 90,000 cents, at version 7 after 10.
- **Cause.** Replay stops at the damage and leaves earlier states, but only a replica without any state counted for a [majority loss](../decisions/majority-loss.md).
- **Fix.** A start that finds the damage lists every store as empty in the file `replica`, since the lost records can be of any store. It does so before it writes to the WAL, which hides the damage from the next start. On a full disk the list is in memory until the next save.
- **What remains.** Damage to the last write equals a torn write, and so acts like an old disk. The manual now says so.
- **Test.** `simulation.TestDamagedWALHidesNoMajorityLoss`; 5 of its first 10 seeds failed before.
