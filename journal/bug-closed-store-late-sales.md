# Closing a store lost late sales of its last day

- **Found by** an independent tester (a model).
- **Symptom.** `status` listed no problem, and the answer was exact with 623,656 of 628,838 cents.
- **Cause.** Late sales await a later day, which no answer expects of a closed store.
- **Fix.** After the closed date, their days count as withheld, in coverage and in `status`.
- **Cost.** None.
- **Test.** `cases.TestClosedStoreWithLateSalesIsUnfinished`
