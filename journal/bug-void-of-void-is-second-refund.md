# The void of a void was a second refund

An independent tester (a model) found it. Both got 200, and the day was exact with the amount subtracted twice.

- **Cause:** A void is no original, so its id passed for an unknown one, and the second void counted as a return of its own lines.
- **Fix:** Whichever of the two arrives second is rejected, with a gap. A till may mean a reversal or a repeat, so neither is guessed.
- **Cost:** Two index lookups a void.
- **Test:** `gateway.TestVoidOfAVoidIsRejectedInEitherOrder`
