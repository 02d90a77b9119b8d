# The idle release timed the sale that it published

- **Found by** an independent tester (a model). Its version came exactly 24 hours after the sale's arrival.
- **Cause.** The deadline had a run of its own.
- **Fix.** A store becomes idle only as an hour closes, also for a remote settle.
- **Cost.** Up to an hour's delay.
- **Test.** `gateway.TestIdleReleaseWaitsForAnHourlyRun`
