# A store's first, partly recorded day was exact

- **Found by** an independent tester (a model). A gateway first started at 15:00 in a store that trades from 08:00. The day stayed complete and exact with 5 of its 12 hours.
- **Cause:** `before_recording` covers only whole days, and silence was measured only against earlier days, of which the first day has none.
- **Fix:** The empty hours before the gateway's start are compared with the nearest later days. If they usually have 30 transactions, the day is a `no_transactions` gap, unless it is the `opened` date.
- **Failure:** The first fix took the hours before `recording_since`. Another independent tester (a model) lowered that with one queued receipt of 08:30. `gateway.TestOneEarlyReceiptDoesNotEndTheGapOfAFirstDay`
- **Rejected by reading:** A gap for every recording that starts after the day does would flag each gateway that is installed before opening.
- **Cost:** An upgraded gateway lists its first day, however old. If that weekday opens later than the others and the gateway started in between, the gap is false, and lasts until two more such weekdays have ended.
- **Open:**
  - Nothing shows the usual hours before the next trading day. A disk that is lost before then leaves the day exact. `gateway.TestPartlyRecordedFirstDayIsAGapBeforeTheNextTradingDay`
  - Hours in which the gateway ran before its tills were connected look like a late first opening. Comparing those too was not tried. `gateway.TestFirstDayOfTillsThatConnectAfterOpeningIsAGap`
  - A receipt of the evening before makes that the first day, and the only reference of the day of installation. No fix was tried. `gateway.TestReceiptOfThePreviousEveningDoesNotEndTheGapOfAFirstDay`
  - A late opening or an early closing on that date alone, before the gateway's start, looks like unrecorded hours. Its gap needs control totals. `gateway.TestWholeFirstDayThatOpensLateIsNoGap`
- **Test:** `gateway.TestFirstDayWithUnrecordedTradingHoursIsAGap`, `gateway.TestGatewayInstalledBeforeOpeningHasNoGap`, `gateway.TestFirstDayIsComparedWithItsWeekday`
- **Replaced.** Every first day is now [unverified until its control totals agree](downtime-and-first-day.md). The comparison with later days and its two tests are deleted, and the marked tests pass.
