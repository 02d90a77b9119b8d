# A takeover spread an undated line over verified days

- **Found by** an independent tester (a model), before the release, as a regression.
- **Symptom.** A line without a time flagged only its day, since the earlier ones had control totals. After a clean takeover, each day of the window was `rejected_transactions`.
- **Cause.** The line's possible days leave out the verified ones, and a successor lacks its predecessor's totals.
- **Fix.** If the adopted version's writer had the line, its possible days are limited to that version's rejected days, whether the replay follows or precedes the adoption.
- **Test.** `gateway.TestTakeoverKeepsAnUndatedLineOffVerifiedDays`
