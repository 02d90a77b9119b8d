# A store that an earlier release had removed vanished from an exact answer

- **Found by** an independent tester (a model).
- **Symptom.** 0.4.0 removed a store before its sales arrived. After the upgrade and a central loss, the answer had 60,000 of 120,000 cents, and was exact.
- **Cause.** Only the edit that removes a store set `has_history`.
- **Fix.** Each `cluster apply` marks the removed stores that have sales.
- **Rejected.** Marking every removed store at the first signature, which would make the totals of each chain with a mistyped id partial, and miss chains that are signed already.
- **Test.** `cases.TestApplyMarksARemovedStoreThatHasSales`
