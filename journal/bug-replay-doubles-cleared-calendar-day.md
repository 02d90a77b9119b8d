# A replay doubles a day whose calendar gap was cleared (open)

An independent tester (a model) found it. After the clearing and a disk loss, replayed sales fall in hours without cells, and count again. The day is listed as `cleared`.

- **Cause:** `restoreFromCells` joins only the days of a current `outdated_calendar` gap, and the clearing has removed that reason.
- **Not attempted:** There was no time. Joining all cleared days would be sound, but would book their excess on other days after every clearing.
- **Test:** `gateway.TestReplayOfAClearedDayOfAnOutdatedCalendarCountsNoSaleTwice` is expected to fail.
