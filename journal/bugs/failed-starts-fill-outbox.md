# Failed starts filled an outbox that had nothing to deliver

- **Found by** an independent tester (a model).
- **Symptom.** After 380 failed starts with a limit of 8 MiB, the log had 11.9 MB, and every sale got 503. A till that reopened for each of 1,030 offline sales lost its cursor.
- **Cause.** Each open and close wrote the whole state, with up to 1,024 incarnations. Only entries started a new segment, and the last segment cannot be deleted.
- **Fix.** Any commit starts a new segment when the last is full. An incarnation that no receiver has seen is dropped, and a change of the state no longer repeats the vector and the annotations. The same starts now leave 0.9 MB.
- **Tried and rejected.** Reusing an incarnation that has no entries: two copies of the directory would then give different entries the same cursor.
- **Test.** `outbox.TestFailedStartsKeepTheCursorAndTheSpace`
