# Clearing a return's day of arrival left its sale's day a gap forever

- **Found by** an independent tester (a model).
- **Symptom.** The corrected return was saved and the totals agreed, but only another clearing ended the gap.
- **Cause.** The days that a cleared refund would change went into a set of the whole list, which no saved transaction updates.
- **Fix.** The entry keeps those days while it is listed. They move to the list's set when it is cleared or evicted.
- **Rejected or failed.** Adding them only when the entry is removed: if the return is of the cleared day, the totals of its other day would end the sale's gap without the refund.
- **Test.** `gateway.TestClearedDayOfArrivalKeepsTheSalesGapUntilTheReturnIsSaved`
