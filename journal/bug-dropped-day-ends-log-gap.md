# A damaged cell file ends the gap of a damaged log

An independent tester (a model) found it. If the log had lost a late sale and the cell file of its day was damaged too, the day was complete and exact without the sale.

- **Cause:** `continueFromCentral` removed the dropped days from the `damaged_log` gaps, whatever else listed them.
- **Fix:** The checkpoint records the gaps that the drop added (`dropped_gaps`), and a restore ends only those. Log damage empties that list.
- **Cost:** After damage to both files, the dropped day is a gap until control totals agree, even if it lost nothing.
- **Test:** `gateway.TestDroppedDayKeepsTheGapOfALostRecord`, `TestDroppedDayKeepsTheGapOfEarlierAndLaterLogDamage`
