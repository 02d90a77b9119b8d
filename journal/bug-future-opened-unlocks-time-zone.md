# A future `opened` date unlocked the time zone of past days

- **Found by** an independent tester (a model).
- **Symptom.** Three edits moved `utc_hour` by six hours, in an exact answer.
- **Cause.** The compiler took the previous `opened` for the first day with cells.
- **Fix.** `cluster` commands also check the store's first recorded day on the aggregators.
- **Cost.** Such an edit needs a quorum for that store.
- **Test.** `cases.TestFutureOpenedDateUnlocksNoTimeZone`
