# Lane coverage verified an import

- **Found by** an independent tester (a model).
- **Symptom.** An import with 20 of 40 sales and no totals, into a day that lanes cover, was exact.
- **Cause.** `refreshUnverifiedCaveats` ended every unverified mark of a covered day.
- **Fix.** Coverage ends no mark of a day with a [source outside the lanes](../decisions/sources-outside-lanes.md).
- **Test.** `gateway.TestLanesDoNotVerifyAnImport`
