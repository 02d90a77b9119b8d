# A waiting void expired, and its sale later counted

- **Found by** an independent tester (a model).
- **Symptom.** A void waited for a sale from before the recording, which was imported over a window later. The day was exact with 130,000 cents for 80,000.
- **Cause.** `evictRejections` kept only a count.
- **Fix.** The list keeps a hash of the original's id. When that arrives, the void is listed as rejected, with both days as gaps.
- **Tried and considered.** Keeping the void itself would keep raw data past the window, and its own day is deleted by then, so it could not be recorded. Flagging all history before any evicted void would hit each import of a store with refunds of unknown sales. The hashes are bounded to the earliest 16,384.
- **Test.** `gateway.TestOriginalOfAnEvictedVoidIsAGapUntilItIsVoided`
