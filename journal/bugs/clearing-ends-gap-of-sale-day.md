# Clearing the day of a rejected return made its sale's day exact

- **Found by** an independent tester (a model).
- **Symptom.** The sale day had 0 of 1,000 cents of refunds, and was neither a gap nor cleared.
- **Cause.** The clearing turned the entry into a plain rejection of the sale's day, whose own totals do not count that refund, and ended it. Before the first release, the original had not been looked up.
- **Fix.** A clearing first finds the originals. The days that a cleared day's refunds would change, evicted or not, stay gaps until they are cleared too.
- **Rejected.** Clearing those days too: the operator has not named them.
- **Cost.** A return that is corrected after the clearing no longer ends that gap.
- **Test.** `gateway.TestOnlyAClearingEndsTheGapOfAClearedRefundsSaleDay`
