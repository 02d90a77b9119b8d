# A takeover forgets the refunds that a mismatch gained offline (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** The aggregators have a day's mismatch of sales. Offline, new totals also show a missing refund, which flags the earlier days. After a takeover those are exact.
- **Cause.** The doubts list the day as before, and `applyInheritedDoubts` flags earlier days only for a mismatch that the adopted version lacks.
- **Not fixed.** No change was tried. Flagging for every inherited mismatch [has failed](takeover-forgets-missing-refunds.md). The doubts would need the days whose refunds differ, which changes their format.
- **Test,** expected to fail. `gateway.TestTakeoverKeepsTheFlagsOfAMismatchThatGainsRefundsOffline`.
