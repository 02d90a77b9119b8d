# Hourly retention changed a comparison, and replicas disagreed meanwhile

An independent tester (a model) found it. With 90 days of hours, a week against last year lost today's hours from both sides at each replica's next checkpoint.

- **Cause:** An unfinished day was cut by hour for as long as a replica happened to hold the earlier hours.
- **Fix:** An offset beyond `hourly_retention_days` never uses hours, so such a day is left out of both sides on every node. A refusal was rejected: it would fail every dashboard page of such a chain that includes today.
- **Cost:** Such an unfinished day is not compared until it closes. A store that stopped in mid-day so long ago that the earlier hours expire still leaves the comparison at a checkpoint; it is listed as behind. `TestComparisonOfADayThatStaysOpenUntilItExpiresDoesNotChange` is expected to fail.
- **Test:** `TestComparisonBeyondRetentionIsTheSameBeforeAndAfterExpiry`
- **Later.** The marked test passes: a comparison [uses no hours that may have expired](retention-in-comparisons.md).
