# A stopped consumer kept days of a history that both tiers had lost

**Found by** an independent tester (a model).

**Symptom.** By reading, and then on real processes: both tiers return to one snapshot, and the gateway reuses the lost versions. A changed day of the new history then "explained" a differing digest, and a day of the old one stayed.

**Cause.** The feed took a higher epoch in the same block of versions as proof of descent.

**Fix.** A new version explains a differing digest only within one epoch. After a restart, a range that differs is sent whole.

The first attempt denied descent at every restart. It also sent the last two days each time, which `feed.TestPagesHaveOnlyChangedStoreDays` rightly refuses.
So those two days, which have no digest in the cursor, are still sent only if their version or flags have changed. A digest for them needs a cursor format that aggregators of 0.5.0 would refuse during an upgrade.

**Tests.** `changes.TestDaysOfALostHistoryAreReplaced`.
