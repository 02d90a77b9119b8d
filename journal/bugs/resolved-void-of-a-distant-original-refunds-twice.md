# A resolved void of a distant original refunds twice

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After one takeover, a void with lines of an old sale was rejected, entered as a return, and resolved. The next takeover saved it: 200 cents for 100, exact.
- **Cause.** Every `invalid` void counted as a repeatable verdict. This one depends on whether the log has the original.
- **Fix.** The rejection of a void with lines because of its original marks its day, as other verdicts that depend on the log do.
- **Cost.** It still counts twice, under a flag. After the next takeover the day needs control totals, even if the void was never entered again.
- **Test.** `gateway.TestTakeoverFlagsTheDayOfAResolvedVoidOfADistantOriginal`.
