# A jittered coarse clock drops distinct sales

**Found by** an independent tester (a model). A regression against 0.5.0. [The fix for coarse clocks](coarse-clock-dropped-distinct-sales.md) was incomplete.

**Symptom.** Two terminals without lanes wrote a file each, with six prices. Times were on a tick of 10 to 300 s, and 1 to 10% were 1 s later. The watcher dropped up to 887 receipts of the quieter one (5,675,300 of 6,406,900 cents), and flagged the day.

**Cause.** One jittered time makes `estimateTick` 1 s, so an equal time counts as strong evidence of a copy. The fallback, the share of repeated times within the read, is small for a quiet terminal.

**Failed attempts.** Each only raises the chance of a match. They ran on 810 seeded days: ticks from 5 s to 5 minutes, with three shares each of jitter and of the read.

| Chance of an equal time | Days with dropped sales |
|---|---|
| Unchanged | 113 |
| At least the share of saved receipts whose time also has other totals | 18 |
| Also at least the share of the read's unmatched receipts that have a saved time | 5 |
| Always 1, so that times are no evidence | 0 |

The last counts short repeated exports twice without a flag, and fails `watch.TestExportThatAZoneMovesPastMidnightFlagsBothDays`. The other two do not end the bug, and there was no time to measure which repeats they miss.

**Open.** The code is unchanged, since a flagged loss is preferable to a wrong exact day.

**Test.** Expected to fail: `importer.TestDistinctSalesUnderAJitteredClockAreNoJournalCopies`, with two of those ticks.
