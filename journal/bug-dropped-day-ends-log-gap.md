# A damaged cell file ends the gap of a damaged log (open)

An independent tester (a model) found it. If the log has lost a late sale and the cell file of its day is damaged too, the day is complete and exact without the sale.

- **Cause:** `continueFromCentral` removes the dropped days from the `damaged_log` gaps, whatever else listed them.
- **Test:** `gateway.TestDroppedDayKeepsTheGapOfALostRecord` is expected to fail.
