# A stopped, fenced gateway did not report the day of its last sales

- **Found by** an independent tester (a model). A fenced gateway saved 200 sales in a day's first trading hour and was stopped. The day was complete and exact without them.
- **Cause.** The report came from the summary and the cells, which omit the open hour.
- **Fix.** The report includes the dates of the open hour's transactions, and is sent as soon as they extend it, so it covers a crash too.
- **Failed attempt.** Always reporting the dates up to the next release made gaps of an idle gateway's days, and the window before them inexact. An independent tester (a model) found it.
- **Cost.** The report shows when a fenced gateway's first transaction of a day arrived. It has no amount.
- **Test.** `gateway.TestFencedGatewayReportsTheDayOfItsOpenHour`, `gateway.TestIdleFencedGatewayDoesNotReportTheCurrentDay`
- **Open.** Late sales of a closed day, from under 10 buyers, are reported only at the next release, because an earlier report would time them. `gateway.TestFencedGatewayReportsALateSaleBeforeTheNextRelease` is expected to fail.
