# Control totals end the gap of a malformed void

An independent tester (a model) found it. The void names a sale of an earlier day, which control totals need not count. After the daily close, the voided sale counts in an exact answer.

- **Cause:** `listVoidDays` needs the transaction of an entry, and a malformed line has none.
- **Fix:** The parser keeps the type and `original_id` of a malformed void. Its entry lists the original's day too, and control totals end the gap of no rejected void, including one that is dated before its original.
- **Cost:** Such a gap lasts until the void is corrected, resolved or cleared. The entry has one more field. A line whose `type` is unreadable is not taken for a void.
- **Test:** `gateway.TestControlTotalsDoNotEndTheGapOfAMalformedVoid`.
