# A replay doubled a day whose calendar gap was cleared (one case is open)

An independent tester (a model) found it. After the clearing and a disk loss, replayed sales fell in hours without cells, and counted again. The day was listed as `cleared`.

- **Cause:** `restoreFromCells` joined only the days of a current `outdated_calendar` gap, and the clearing had removed that reason.
- **Fix:** It also joins the cleared days from the day before the store's first calendar change on.
- **Cost:** At a store with a calendar change, adjacent cleared days are compared together after a restore. Their excess counts only once all are replayed, and can be booked on another of them.
- **Open:** New time zone rules leave no trace in the calendar. Joining all cleared days would cover them, but would impose that cost on every store. Expected to fail: `gateway.TestReplayOfAClearedDayOfOutdatedTimeZoneRulesCountsNoSaleTwice`.
- **Test:** `gateway.TestReplayOfAClearedDayOfAnOutdatedCalendarCountsNoSaleTwice`
