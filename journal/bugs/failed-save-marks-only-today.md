# A failed save marked today, not the days of its lines

- **Found by** an independent tester (a model).
- **Symptom.** An upload of yesterday's sales got 507 at 01:00 and was not repeated. Yesterday was exact with 60,000 of 75,000 cents.
- **Cause.** `commitQueue` noted only the clock's day.
- **Fix.** It notes the day of each line within the correction window.
- **Tried and considered.** The days are in memory until the disk accepts a write. If the process ends first, only its downtime is marked.
- **Test.** `gateway.TestFailedBatchMarksTheDaysOfItsLines`
