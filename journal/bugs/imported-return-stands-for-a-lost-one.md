# An imported return stood for a lost one

- **Found by** the randomized test of losses, at seed 1176.
- **State.** Not a bug of the gateway. The test's check was wrong.
- **Symptom.** After a restore and an import, a flagged day's refunds rose by 200 cents and 2 units, and the checksum that the test packs into the units fell.
- **Cause.** An unproven day gets the log's refunds once no measure of them is below the adopted ones. Cells have no ids, so a new return can be the replay of an acked one. No real measure falls, the day stays flagged, and a replay restores the sum. The checksum is only a part of one measure, which the gateway cannot see, so the check is too strict for such a day.
- **Fix.** On a flagged day with an imported return, the check compares the cents and the units of the refunds paid instead of their checksum. It keeps the earlier checksum, and requires it again once the flag ends.
- **Tests.** `gateway.TestImportedReturnStandsForALostOneOnlyUnderAFlag` pins the behaviour, and `recovery.TestImportedReturnAfterAJointRestoreLowersNoMeasure` that seed.
