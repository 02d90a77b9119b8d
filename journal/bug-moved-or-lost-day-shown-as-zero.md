# A day with moved or lost sales was shown as 0.00

- **Found by** an independent tester (a model).
- **Symptom.** A readable export gave 0.00 to a store whose day was posted late. It and the dashboard did so for a cleared loss. The dashboard's
  series did so for a posted-late day if the range also had a day before the recording.
- **Cause.** The export had no reason for an empty row under either cause. The dashboard took a cleared loss for a cleared silence, and looked for a
  late posting only if that was the range's most severe absence.
- **Fix.** Both say *Lost or zero* or *Posted late or zero*. The same mistake was in two more places: a series whose range has both days of a posting, and
  so is exact; and an export with a comparison, which gives such a store a row of zeros.
- **Cost.** A reply does not date its late postings, so each empty day of such a store has that label. A cleared silence stays 0.
- **Wrong guess.** I first emptied every row of zeros. But without a comparison a row exists only if it has cells, and its zero returns are real.
- **Test.** `analyst.TestDayWithMovedOrLostSalesIsNoZero`
