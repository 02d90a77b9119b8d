# Damage to `rejected` before a release loses the gap of a late original

Open.

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Returns are refused, their originals arrive, and the gateway restarts with a damaged `rejected` before the next release. The originals' day is exact without the returns.
- **Cause.** An entry lists its original's day only at a release. `addDamagedRefunds` holds only the listed gaps, and `noteLateOriginal` sees only later arrivals.
- **Proposed,** not built. After damage, call `noteLateOriginal` for the days of the log's records since the last release. The recovery must collect those days first, and it knows the lost days only after the replay.
- **Test.** `gateway.TestDamageBeforeAReleaseKeepsTheGapOfALateOriginal`, marked.
