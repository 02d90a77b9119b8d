# A takeover flagged days again that control totals had verified

The project had noted this limit, and an independent tester (a model) reproduced it. Both relays were down for ten minutes, and totals verified that day. After a takeover, it and all earlier days were unverified again.

The totals never leave the disk, and the lanes cannot claim their downtime.

The adopted version shows that its writer had no doubt about that day. A lane confirms nothing during a downtime, so a replay that lacks only downtimes has all that the writer had. It now proves the day.
A hole that is a loss, or that an earlier relay cannot tell from one, still needs totals: the writer may have had lines that no outbox has.

Test: `gateway.TestTotalsOfADowntimeOutlastATakeover`.
