# A repeated delivery saved a conflict that had been entered again

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A till's counter restarted. Its 15 sales were rejected as conflicts, sent again under new ids, and resolved. Three days later the peer relay returned from a stop or an empty directory. The day was exact with 5000 cents, not 3500.
- **Cause.** Each delivery looked the id up anew. Retention had deleted its first owner, so the id was free. The cursor was asked only after a rejection.
- **Fix.** A lane's line stays a conflict if the rejected list knows a conflict with its id and time, listed or removed, and the line was confirmed before that rejection. It is then treated as it was while the owner was retained: a duplicate if its origin's cursor covers it, and otherwise an entry. If a covered line of a marked day is saved for any other reason, such as an edit of `closed`, that day is unverified.
- **Rejected rule.** "A copy or replay that its origin's cursor covers is a duplicate before any check." A relay whose clock has stepped back confirms a new line inside its last claim, and that rule drops the only delivery of it if the relay's disk is then lost. It also misses the origin's own late delivery, which no claim covers.
- **Cost.** A line that a till sends again within 10 minutes of its rejection stays a conflict, even if the owner was deleted in between. No format changes.
- **Left.** The model runs without machine faults. With them, 7 of 100 histories had more sales than the journal, all on flagged days. The cause is a replay on another disk that [brings the conflict before its owner](replay-saves-a-conflict-before-its-owner.md).
- **Tests.** `gateway.TestRepeatedDeliverySavesNoConflictAfterTheDeletionOfItsOwner`, `TestRepeatedDeliveryThatSavesARejectedSaleFlagsItsDay` and `TestCopyThatPrecedesItsOriginIsSavedDespiteAClaim`, and the model `recovery.TestRandomDelayedCopiesCountNoConflictTwice`.
