# A line without a date left closed days exact

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A late sale with an unreadable date flagged its arrival and the days whose late window was open. Its own day stayed exact.
- **Cause.** The rule guessed that a line is recent, although the gateway accepts any date of the correction window.
- **Fix.** The line is a gap of each recorded day of that window, apart from those that control totals verify. History keeps the narrow rule: its arrival says nothing of its days, which an import marks itself.
- **Cost.** One such line makes up to a month partial, until it is sent again with its id, resolved, or those days are closed or cleared. Its entry is larger, so the rejected list holds fewer.
- **Test.** `gateway.TestLineWithoutADateIsAGapOfClosedDaysToo`
