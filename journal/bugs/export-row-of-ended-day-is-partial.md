# An export marked a store's ended day as partial

**Found by** an independent tester (a model).

**Symptom.** A store's day had closed, and that of a store further west had not ended. The readable export said `partial` and `Range not ended` in both rows.

**Cause.** While the range had not ended somewhere, its last day counted as unended in every store.

**Fix.** A store's unended days start with the one that contains `through` in its own calendar.

**Tests.** `export.TestRowOfAnEndedDayIsCompleteBeforeTheRangeEndsElsewhere`.
