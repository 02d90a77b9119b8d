# Control totals verify a day whose cells and raw data are both gone

A developer (a model) found it by reading. After a central loss and damage to the cell file of a day past the correction window, true control totals ended the gap of a day with no sales left.

- **Cause:** The sums of the deleted raw data counted as received, although no cell held them.
- **Fix:** A dropped day's deleted sums are left out until a restore fetches the day, so the totals mismatch.
- **Cost:** None.
- **Test:** `gateway.TestControlTotalsDoNotEndTheGapOfADroppedDayWithoutRawData`
