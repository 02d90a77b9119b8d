# Closing a store afterward hid the next day's returns

- **Found by** an independent tester (a model).
- **Symptom.** The store was not `unfinished`, so the operator switched it off. 3,000 cents of refunds were missing from exact answers.
- **Cause.** A day after `closed` was withheld only for its entries, and a linked refund is none.
- **Fix.** A pending refund withholds its day if that follows `closed`.
- **Test.** `gateway.TestPendingReturnAfterTheClosedDateWithholdsItsDay`
