# A watched exchange kept a guessed discount sign

- **Found by** an independent tester (a model), before the release of the rewritten watcher.
- **Symptom.** An exchange with a discount preceded the file's first plain sale with one. Net sales were 37,000 cents for 35,000, on an exact day.
- **Cause.** Without `discount_sign` or such a sale, the reader assumes a negative sign. Release 0.5.0 read the whole file again, so the proof made a conflict. The new watcher never returned a saved receipt.
- **Fix.** Such an exchange waits while its file grows. An idle file's is read as an import reads it, and stays in each later read until the sign is proven. Other amounts are then a conflict.
- **Not chosen.** Rejecting it, as the tester suggested: a till with negative discounts would get a gap whenever an exchange came first. Refusing only the guess from negative returns also misses a negative discount of a till with positive ones.
- **Test.** `watch.TestExchangeCountsByTheDiscountSignThatLaterRowsProve`.
