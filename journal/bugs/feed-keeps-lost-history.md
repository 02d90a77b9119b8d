# A stopped consumer kept days of a history that both tiers had lost

**Found by** an independent tester (a model).

**Symptom.** By reading, and then on real processes: both tiers return to one snapshot, and the gateway reuses the lost versions. A changed day of the new history then "explained" a differing digest, and a day of the old one stayed.

**Cause.** The feed took a higher epoch in the same block of versions as proof of descent.

**Fix.** A new version explains a differing digest only within one epoch. After a restart, a range that differs is sent whole.

The first attempt denied descent at every restart. It also sent the last two days each time, which `feed.TestPagesHaveOnlyChangedStoreDays` rightly refuses.
So those two days stayed open at first, on the guess that a digest for them needs a cursor that aggregators of 0.5.0 would refuse. That was wrong: they stop reading at the end of the zlib stream, so each day's digest now follows it.
A cursor that has passed through such an aggregator lacks them, and a restart then sends both days. The cost is 8 bytes a store before base64. One prefix of a cursor, that without the digests, is now valid, so `TestDamagedCursorIsRefused` omits that length.

**Tests.** `changes.TestDaysOfALostHistoryAreReplaced`, `changes.TestOpenDaysOfALostHistoryAreReplaced`, and `upgrade.TestPreviousReleaseRunsWithCurrentNodes`, which passes one cursor between both releases.
