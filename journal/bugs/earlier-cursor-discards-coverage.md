# A former gateway's old cursor discarded an outbox's coverage

- **Found by** an independent tester (a model).
- **Symptom.** A gateway had the cursor of an outbox that was replaced a week earlier. Its takeover flagged the whole window, with nothing lost.
- **Cause.** Any unknown cursor was taken for a rollback.
- **Fix.** The reply has the hour of the cursor's last claim. One that precedes the coverage shows no loss within it.
- **Test.** `outbox.TestCursorOfAnEarlierOutboxDiscardsNoCoverage`
