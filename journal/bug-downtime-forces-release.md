# A reconnection after a downtime published one basket

- **Found by** an independent tester (a model). The release was forced seconds after a transaction.
- **Cause.** The clock's step over the downtime counted as idle time.
- **Fix.** Idle time is running time. Restarting the timeout at each downtime was rejected: a store that is switched off every night would never be idle.
- **Cost.** A forced release comes later by the downtime.
- **Test.** `gateway.TestDowntimeIsNoIdleTime`
