# Equal first receipts of two lanes dropped one

**Found by** an independent tester (a model). A regression of [the comparison with pending receipts](renamed-lane-doubles-a-pending-receipt.md), never released.

**Symptom.** Two lanes began their daily files with number 1, 09:00 and 3.00, written at 09:01:10. One sale was dropped as a renamed lane's, and the day was flagged.

**Cause.** One match sufficed in a new file that was written over a minute after the receipt's time, which a time without seconds can be after two seconds.

**Fix.** Without seconds, a match with a lane's only receipt of the day needs a delay of over 15 minutes, which no basket takes.

**Not built.** Keeping the receipt pending until either file continues. That needs the verdict's inputs across restarts.

**Cost.** An export without seconds that renames a lane within 15 minutes of its first and only receipt counts that receipt twice.

**Test.** `watch.TestEqualFirstReceiptsOfTwoLanesWithoutSecondsAreSaved`.
