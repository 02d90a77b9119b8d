# A cut-off node answered 401 to a new token

- **Found by** an independent tester (a model).
- **Symptom.** Clients did not fail over, and the feed exited.
- **Cause.** An unknown token was refused before any confirmation.
- **Fix.** It gets 401 only under a confirmed catalog, and otherwise 503.
- **Test.** `cases.TestNodeWithoutAMajorityRejectsNoUnknownToken`
