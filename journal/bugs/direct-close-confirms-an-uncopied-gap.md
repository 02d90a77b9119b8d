# A direct close confirmed a gap that only one disk had

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** An offline gateway was lost within 10 seconds of a mismatching close or a reported rejection. The lanes proved that day to the successor, and it was exact.
- **Cause.** Outboxes get the doubts at their next heartbeat. Only a relay that forwarded the close fetched them before its reply, and only for itself.
- **Fix.** The gateway replies once an aggregator or the outboxes have the gap, as for an import's mark. After 15 seconds it answers 503, with the request saved. The relay's own fetch is deleted.
- **Cost.** Offline, a mismatching close takes up to 10 seconds, and gets 503 while no lane reports. A relay waits 25 seconds for a close instead of 10. Closes that agree do not wait.
- **Tests.** `gateway.TestMismatchOfADirectCloseOutlastsAnImmediateOfflineLoss`, `server.TestGapOfADayWithLanesIsConfirmedOnlyWithACopy`
