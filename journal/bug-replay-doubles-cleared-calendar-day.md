# A replay doubled a day whose calendar gap was cleared

An independent tester (a model) found it. After the clearing and a disk loss, replayed sales fell in hours without cells, and counted again. The day was listed as `cleared`.

- **Cause:** `restoreFromCells` joined only the days of a current `outdated_calendar` gap, and the clearing had removed that reason.
- **Fix:** The summary keeps those days in a caveat of the kind `OUTDATED_CALENDAR`, which queries ignore. A restore joins them.
- **Replaced:** Joining the cleared days from the store's first calendar change on missed new time zone rules, which leave no trace in the calendar.
- **Cost:** One caveat kind. Those days are compared together after a restore, so their excess counts only once all are replayed. Beyond 8 ranges, the closest are joined.
- **Test:** `gateway.TestReplayOfAClearedDayOfAnOutdatedCalendarCountsNoSaleTwice`, `TestReplayOfAClearedDayOfOutdatedTimeZoneRulesCountsNoSaleTwice`
