# A store that `init` removed was never expected again

- **Found by** an independent tester (a model).
- **Symptom.** After a loss of all central disks, the answer was exact with half of the sales.
- **Cause.** `has_history` was set only for a removal that the installed catalog lacked.
- **Fix.** Each `cluster apply` sets it for every removed store with sales. A running chain needs that command after `init`, as before.
- **Cost.** None.
- **Tried and rejected.** Setting it in `init`: a store that is deleted before the first start would make every answer partial.
- **Test.** `cases.TestStoreThatInitRemovedIsExpectedAfterApply`
