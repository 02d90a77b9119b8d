# Control totals end the gap of a malformed void (open)

An independent tester (a model) found it. The void names a sale of an earlier day, which control totals need not count. After the daily close, the voided sale counts in an exact answer.

- **Cause:** `listVoidDays` needs the transaction of an entry, and a malformed line has none.
- **Test:** `gateway.TestControlTotalsDoNotEndTheGapOfAMalformedVoid` is expected to fail.
