# A store that missed a calendar change had wrong exact days

- **Found by** an independent tester (a model). After a change of the start hour, two days had 166,222 and 229,862 cents for 219,935 and 176,149, and some sales were 24 hours late.
- **Cause.** A record keeps the day and hour of the calendar at its arrival, and aggregators read those under the current one.
- **Fix.** When its calendar or time zone rules change, a gateway compares each record of its log with them, and lists the days that differ as `outdated_calendar`. Only a clearing ends that, since control totals cannot verify hours. A restore compares those days together, or a replay would count the moved sales twice.
- **Also.** A reconnecting gateway pushes before it reads the catalog, so aggregators refuse that push: see bug-cells-precede-catalog.md.
- **Rejected.** Folding again would disclose the difference between two folds. Listing every day after the change would make a store with no night trade partial for nothing.
- **Cost.** One scan of the log at the upgrade and at each such change. A new gap reason, which earlier aggregators show as 11.
- **Test.** `gateway.TestDaysOfAnOutdatedCalendarAreAGapUntilAClearing`, `TestReplayOfDaysOfAnOutdatedCalendarCountsNoSaleTwice`, `links.TestPushFromBeforeACalendarChangeWaitsForTheCatalog`
