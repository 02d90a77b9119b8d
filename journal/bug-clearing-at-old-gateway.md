# Clearing made a day of a second-release gateway exact

- **Found by** an independent tester (a model).
- **Symptom.** The day was exact with 118,091 of 240,074 cents.
- **Cause.** That release deletes a gap in place of marking it cleared, and only the first release was refused.
- **Fix.** Both are refused.
- **Cost.** Such a gateway must be upgraded before its gaps are cleared.
- **Test.** `cases.TestGatewayOfTheSecondReleaseIsNotAskedToClear`
