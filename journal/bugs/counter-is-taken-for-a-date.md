# A receipt counter is taken for a date

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** The till's 20 ids of day 4 were a counter of ten digits, whose first eight equalled the date. A return named the number 50 receipts earlier, of an imported sale of day 1. That read as day 3, and day 1 had no flag.
- **Cause.** `dateSchemes` [learns a date field](series-of-ids-removed-flags.md) from 10 ids of one day. A counter's leading digits are constant for 100 receipts or more.
- **Fix.** A field counts once a second ended day has it with the same lags. The lags matter: a day's tolerance lets constant digits pass on three days. The refund is judged again at each release until then.
- **Rejected.** Deleting the rule would make [one return flag every imported day](return-without-a-date-flags-every-imported-day.md) again. Judging by the distance between the numbers would do so in each busy store.
- **Cost.** A refund on a till's first day flags each imported day of the window until its second day has ended.
- **Tests.** `gateway.TestCounterThatResemblesADateFlagsTheDayOfItsSale`. `gateway.TestDateWithinAnUnknownIDNarrowsTheFlaggedDays` and `gateway.TestDateWithinAnUnknownIDFollowsTheLagOfTheRecordedIDs` now have a second day, since one is also a counter's input.
