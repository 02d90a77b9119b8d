# Deleting an offline store made its trading days exact

- **Found by** an independent tester (a model).
- **Symptom.** Half of the confirmed sales were missing, with no signal.
- **Cause.** A removed store without released sales was expected on no day, even if it had synced.
- **Fix.** It is behind from its last release to its removal.
- **Cost.** None.
- **Tried and rejected.** `has_history` for any version: a mistyped id whose gateway had connected would make all earlier days partial.
- **Test.** `cases.TestDeletedStoreThatHasSyncedIsBehind`
