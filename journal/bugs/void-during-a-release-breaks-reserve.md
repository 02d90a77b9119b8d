# A void during a release broke the reserve

- **Found by** an author of the fixes of 0.6.0 (a model): the script of [an earlier bug](void-breaks-reserve.md) failed in 6 of 25 runs on loaded cores, and in none of 25 with the fix.
- **Symptom.** The open hour had 10 buyers, so the release kept no reserve. A void cancelled one of them, and the close posted the other nine late.
- **Cause.** While a run or a checkpoint has the buffer, tills write to a queue, whose check of a cancellation omitted the reserve. By reading, the script's void arrives during the checkpoint that follows the release.
- **Fix.** The queue knows how many buyers above `k` the open hour has, on each day whose reserve needs it or may after the run. Once those are cancelled, a void is a refund.
- **Cost.** Two passes over the pending sales before each such step. During a run, a void in an open hour of up to `k` buyers is a refund even if that run keeps another reserve.
- **Test.** `privacy.TestDeferredCancellationsKeepTheReserveOfTheOpenHour`
