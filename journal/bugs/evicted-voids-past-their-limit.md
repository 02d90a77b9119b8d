# Past 16,384 evicted voids, a further one was forgotten

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A void waits for its original for a whole correction window, and is evicted. The original is imported later. Its day is exact with the voided sale, once its totals agree.
- **Cause.** `addEvictedVoid` drops the id when `maxEvictedVoidCount` ids are saved.
- **Fix.** The day of such a void is saved, in at most 93 ranges. Each later arrival of a sale or return up to that day makes its own day a gap, as an evicted refund of the void's day does. That day's `transaction_count`, or a clearing, ends it.
- **Rejected.** Making gaps of the window before the dropped void, as `evictOldest` does: the original can be of any earlier day.
- **Cost.** Past the limit, all history that is imported for earlier days is a gap.
- **Tests.** `gateway.TestOriginalOfAnEvictedVoidBeyondTheLimitIsAGap`. It fills the map directly.
