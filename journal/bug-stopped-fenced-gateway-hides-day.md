# A stopped, fenced gateway did not report the day of its last sales

- **Found by** an independent tester (a model). A fenced gateway saved 200 sales in a day's first trading hour and was stopped. The day was complete and exact without them.
- **Cause.** The report came from the summary and the cells, which omit the open hour.
- **Fix.** Each report includes the dates from the last release to the next. They depend on no transaction, so they disclose none, and they cover a crash too.
- **Cost.** Each day on which a fenced gateway runs is a gap, and so is the next if it stops in the day's last hour. Control totals end them.
- **Test.** `gateway.TestFencedGatewayReportsTheDayOfItsOpenHour`
- **Open.** Late sales of a closed day, from under 10 buyers, are reported only at the next release, because an earlier report would time them. `gateway.TestFencedGatewayReportsALateSaleBeforeTheNextRelease` is expected to fail.
