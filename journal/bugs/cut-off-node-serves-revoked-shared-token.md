# A cut-off node serves its status to the revoked shared token (open)

- **Found by** a developer (a model); an independent tester (a model) reproduced it.
- **Symptom.** The node gives a revoked `shared` or `chain-dir` token its status, and partial answers that list the store ids as unavailable.
- **Cause.** These tokens are exempt from the [confirmation](../decisions/catalog-confirmation.md) there. The node cannot tell a revoked token from a valid one.
- **Narrowed.** They used to be exempt on every query route, and so got sales from a cut-off group. Now an answer with any figure or version needs a confirmed catalog.
- **Tried.** Refusing their partial answers too. That works, but with two of three nodes down the dashboard then says "No server has answered yet" instead of showing the stores as unavailable, and five existing tests require the answer.
  Refusing the status was not tried: `storesum status` of 0.5.0, and monitors that follow its manual, read it with this token exactly when a quorum is missing.
- **To end it.** Delete the two uses of `isDirectoryToken`, once `storesum status` uses the operator token and the dashboard explains a 503.
- **Test.** `cases.TestNodeThatMissedTheSharedTokensRevocationShowsItNoStatus` is expected to fail.
