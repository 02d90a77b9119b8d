# A return that was rejected before its sale's import left the sale's day exact

- **Found by** an independent tester (a model).
- **Symptom.** With dateless ids, the sale's day lacked the refund and had no gap.
- **Cause.** An original that neither the import nor the gateway had gave no day.
- **Fix.** Such a return makes its whole correction window a gap, as it already did from another machine.
- **Cost.** Those days are `partial` until the return is corrected or resolved.
- **Test.** `importer.TestReturnThatIsRejectedBeforeItsSaleMakesItsWindowAGap`
