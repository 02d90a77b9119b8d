# A comparison of an open day dropped an hour after a change of clocks

An independent tester (a model) found it. The earlier day's repeated hour was missing, with tight bounds, until the later day closed.

- **Cause:** An open day listed only its own slots as known, and a pair intersects the two lists.
- **Fix:** A slot that the day lacks is known once its local time has passed.
- **Cost:** None.
- **Test:** `TestOpenDayIsComparedByLocalTime`
