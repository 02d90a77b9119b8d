# A store that `init` removed was never expected again

- **Found by** an independent tester (a model).
- **Symptom.** After a loss of all central disks, the answer was exact with half of the sales.
- **Cause.** `has_history` was set only for a removal that the installed catalog lacked.
- **Fix.** Each `cluster apply` sets it for every removed store with sales. Another tester showed that no `apply` need follow, so `init` now asks a running chain itself, and checks the calendars too.
- **Cost.** If the chain refuses the directory's new operator token, `init` marks each store that it removes. With every aggregator down, it marks none.
- **Tried and rejected.** Setting it in `init` without asking: a store that is deleted before the first start would make every answer partial.
- **Test.** `cases.TestStoreThatInitRemovedIsExpectedAfterApply`, `cases.TestStoreThatInitRemovedIsExpectedAfterALoss`, `cases.TestInitWithANewOperatorTokenMarksARemovedStore`
