# A failback reopened every day of a gateway's time as a standby

An independent tester (a model) restarted both gateways of a pair in turn, 19 days after the first was last active. All those days were withheld for six hours, and the second takeover made permanent gaps of those beyond the replay.

A downtime keeps days open, so that tills can deliver what they have queued. The returning gateway counted its time as a standby as one, although its peer had served the tills and closed those days.

An adoption now discards the gateway's downtime before the adopted release.

This was also the cause of the flags that outlasted a whole replay in the failover model, which had been blamed on late postings. In the traces of seeds 190, 270 and 840298, a failback withheld days back to the limit of the replay, and the next takeover flagged them.
A posting only joined such a day to one beyond that limit.

Tests: `gateway.TestFailbackReopensNoClosedDay`, `recovery.TestReplayEndsTheFlagsOfDaysThatALatePostingJoins`.
