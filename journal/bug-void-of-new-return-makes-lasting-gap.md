# The void of a return from after a restore made lasting gaps

An independent tester (a model) found it. Both followed the restore, yet their days became `gateway_replaced`, and control totals did not end that.

- **Cause:** `addVoidDay` compared a voided sale's time with the horizon, but not a voided return's.
- **Fix:** It compares the start of the return's hour, which the void's effect has.
- **Cost:** A new return in the horizon's own hour still counts as possibly adopted.
- **Test:** `gateway.TestVoidOfAReturnFromAfterARestoreIsNoGap`
