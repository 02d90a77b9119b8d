# The extra hours before a start-hour change had false bounds

An independent tester (a model) found it. On the day with 28 hours, the last four had tight bounds that excluded the day cell.

- **Cause:** The day cell widened only the first 24 slots, on the assumption that later ones repeat a label.
- **Fix:** It widens every slot with a label of its own.
- **Cost:** None.
- **Test:** `TestExtraHoursOfALongDayHaveBounds`
