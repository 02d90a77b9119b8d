# A takeover forgets an import into an old day

- **Found by** the failover model with doubts, at seeds 4426 and 4727 of 5,000. Both also fail at f0f84a76.
- **Symptom.** A cut import is sent into a day of 10 or 12 days ago, under a window of 4. Another disk takes over before the next sync. That day is exact without the two sales of the file.
- **Cause.** The outboxes' doubts listed a day as unacked only if it is unreleased or has an unacked cell, and an old day that an import has only marked is neither.
- **Fix.** Until the mark of another source is acked, each unverified day with such a source counts as unacked.
- **Test.** `recovery.TestTakeoverAfterAnImportIntoAnOldDayKeepsItsFlag`

That fix missed [a second import](takeover-forgets-a-second-import.md).
