# A journal that was replaced or compressed in a downtime counted as missing

**Found by** an independent tester (a model). A regression of the rule for [moves during a downtime](restart-forgets-a-moved-journal.md); 0.5.0 did not have it.

**Symptom.** The relay was down across midnight, and a journal was replaced through a rename or compressed. Nothing was lost, but each day of the correction window was a gap.

**Cause.** The first listing has an unchecked clock, so `FlaggedAt` got the time of the shutdown, and the new day was flagged before the successor was read. A whole copy did not end the missing state either, so an idle lane flagged each day.

**Fix.** `FlaggedAt` stays zero until the time is known; the file's own loss covers the days until then. A copy of its receipts ends both that loss and the missing state.
The review found the reverse too: a successor that was read under an unchecked clock left the days since the last flag exact. Those are now a deferred gap, which lasts until the clock check.

**Not chosen.** Flagging after the reads: a successor that is present at a start would hide the days of that downtime, for a journal that was missing before it.

**Cost.** A journal that was [copied and then moved out](copied-journal-is-moved-in-a-downtime.md) was not flagged.

**Tests.** `watch.TestJournalThatIsReplacedOrCompressedInADowntimeIsNotMissing`, `watch.TestJournalThatGoesMissingUnderAnUncheckedClockFlagsEachDay`, `watch.TestSuccessorUnderAnUncheckedClockFlagsTheDaysBeforeIt`.
