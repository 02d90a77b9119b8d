# A lost void and a lost return of equal amounts ended the marks of their sale days

- **Found by** an independent tester (a model).
- **Symptom.** After a replay with totals from `revisable_since`, an earlier day was exact with a voided refund of 700 cents.
- **Cause.** A reversible day's mark relied on the balance that a void leaves on the day of its return. A late return of that day cancelled the balance, so the mark ended without a correction.
- **Fix.** A reversible day keeps its mark if the replay books a reversal on it and its refunds then differ from its cells, or if it is not replayed itself and a refund takes it above them. Its own evidence corrects it.
- **Failed.** Keeping the mark after any refund that leaves a difference. `gateway.TestRestoreProcedureEndsExact` then ended with up to six more unverified days.
- **Rejected.** Keeping every reversible day with a balance: after an empty disk each has one, so every recovery would need two windows of totals.
- **Test.** `gateway.TestLostVoidAndLostReturnOfEqualAmountsKeepTheirSaleDaysUnverified`
