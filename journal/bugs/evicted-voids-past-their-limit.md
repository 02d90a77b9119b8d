# Past 16,384 evicted voids, a further one is forgotten

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **State.** Open. No fix was built.
- **Symptom.** A void waits for its original for a whole correction window, and is evicted. The original is imported later. Its day is exact with the voided sale, once its totals agree.
- **Cause.** `addEvictedVoid` drops the id when `maxEvictedVoidCount` ids are saved.
- **Considered, not built.** Making gaps of the window before the dropped void, as `evictOldest` does: the original can be of any earlier day. Saving the day of the last dropped void, and flagging each later import up to it, needs a new field and a rule for ending that flag.
- **Tests.** `gateway.TestOriginalOfAnEvictedVoidBeyondTheLimitIsAGap`. It fills the map directly.
