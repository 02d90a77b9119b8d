# A rejected void with negative lines made no gap

- **Found by** an independent tester (a model).
- **Symptom.** The void of an unknown id had lines of -9,000 cents. It was neither a refund nor a gap.
- **Cause.** `checkVoid` took every void that is no return for one without lines.
- **Fix.** It still waits for its original, and is a gap meanwhile if a line has an amount.
- **Tried and considered.** Refunding the magnitude would guess the till's sign convention. A replay can begin between a void and its original, so a day that the adopted version had without such a gap gets none.
- **Test.** `gateway.TestVoidOfAnUnknownIDWithNegativeLinesIsAGap`
