# A malformed late sale flagged only its day of arrival

- **Found by** an independent tester (a model).
- **Symptom.** Yesterday's sales were uploaded at 01:00 with times that lacked an offset, or after a Latin-1 byte. Yesterday was exact with 60,000 of 75,000 cents.
- **Cause.** `pos.Parse` returned no time, so `saveRejection` listed only today.
- **Fix.** The text is searched for a date with the year first, read both as local time and as UTC. Those days are gaps too. Without a date, each day whose late window is open is.
- **Tried and considered.** Flagging the whole correction window for a line without a date is the strict rule. One stray line would then need totals for 30 days, and has no id by which a correction could resolve it. So an undated line of a closed day still flags only the open days.
- **Test.** `gateway.TestLineWithoutAValidTimeIsAGapOfEachDayThatItMayBeOf`, `pos.TestLenientTimeOfAMalformedLine`
