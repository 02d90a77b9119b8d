# A cut-off spare passed /readyz

- **Found by** an independent tester (a model).
- **Symptom.** It refused every query, and clients that trusted its readiness gave up.
- **Cause.** Readiness checked only the shards that a node holds.
- **Fix.** It also needs a confirmed catalog.
- **Test.** `cases.TestSpareWithoutHalfOfTheMembersIsNotReady`
