# A rejection that was resolved under 0.5.0 counts twice on an open day

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** An upgraded outbox had 12 lines that the lost gateway had not counted, with estimated arrivals. After a takeover on their day, it was exact with 5,200 cents for 4,000. The test inserts the lines into the outbox; it runs no gateway of 0.5.0, and has no withheld day.
- **Cause.** `flagMisdatedDays` [compares a suspect day](upgrade-forgets-resolved-rejections.md) only if its adopted cells were whole. Those of an open or withheld day lack valid sales too.
- **Open.** No fix was tried. Proposed: flag each suspect day that was not whole at the adoption. A takeover on the day of the upgrade would then need control totals.
- **Test.** Marked: `gateway.TestReplayFlagsAResolvedRejectionOfAnOpenDay`.
