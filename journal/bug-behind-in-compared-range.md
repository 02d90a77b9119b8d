# A store that had not sent the compared range was not behind

An independent tester (a model) found it. A comparison was complete and exact without an offline store that had since closed.

- **Cause:** Gaps and withholding were checked in every range, and releases only in the first.
- **Fix:** `findProgress` checks every range.
- **Cost:** None.
- **Test:** `TestStoreIsBehindInTheComparedRange`
