# A peer's copies of old lines made gaps

- **Found by** an independent tester (a model).
- **Symptom.** A relay that returned after a correction window, or had one damaged byte, delivered its copies: 419 rejections, and gaps of days that lacked nothing.
- **Cause.** Only a restart of an outbox treated lines of deleted days as duplicates.
- **Fix.** A copy is a duplicate if the gateway has the claim of the lane that confirmed it, for that second.
- **Tried and considered.** Treating all old copies as duplicates did not help the stopped relay, whose days were `missing_lane`.
- **Test.** `gateway.TestPeersCopiesOfDeletedDaysAreDuplicates`
