# Free repeats of a close revealed a withheld basket

- **Found by** an independent tester (a model).
- **Symptom.** A remote till token sent totals once, and then alternated a one-cent sale with the same close. It read the exact 4,217 cents in 9 s.
- **Cause.** Only changed totals were counted, but the caller can move the recorded total instead. A remote settle, or the close of another date, compared them again too.
- **Fix.** Repeats have their own limit, and no remote release ends a mismatch outside it. See [the decision](../decisions/remote-comparisons.md).
- **Rejected.** My first plan limited only the reply. The published gap is the same answer, and any release updated it.
- **Test.** `gateway.TestRemoteCallerCannotWalkTheRecordedTotalToItsGuess`
