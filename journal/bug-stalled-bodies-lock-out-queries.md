# Stalled request bodies made an idle aggregator refuse every query

- **Found by** an independent tester (a model).
- **Symptom.** With 170 stalled bodies, 30 of 30 small queries got 503.
- **Cause.** A body could take the memory that is kept for small requests, and hold it for 2 minutes.
- **Fix.** A body over 256 KiB may not take that memory, and a sender that stalls for 15 s is cut off.
- **Cost.** On a node that is over four fifths full, a query of over 256 KiB gets 503.
- **Test.** `server.TestStalledBodiesLeaveRoomForSmallQueriesAndAreCutOff`
