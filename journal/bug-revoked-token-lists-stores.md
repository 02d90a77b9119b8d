# A cut-off aggregator listed stores to a revoked token

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** `GET /v1/stores` and a query with `allow_partial` got 200, without sales.
- **Cause.** Both relied on a read barrier, whose failure is no error for them.
- **Fix.** A node that has heard from no majority refuses every route to a named token, and store health to `shared` and `chain-dir` too.
  The first fix exempted those two, because `storesum status` needs the list. That command now falls back to the operator token.
- **Left as it is.** Those two tokens still get the node's own status, and a partial answer that lists its stores as unavailable. The ids
  are those of a catalog from before the revocation, which the token could read.
- **Cost.** Such a node gives no analyst token store health, and a named token no partial answer.
- **Test.** `cases.TestNodeThatMissedARevocationRefusesTheToken`, `cases.TestNodeThatMissedARevocationListsNoStoresInAPartialAnswer`,
  `cases.TestNodeThatMissedTheSharedTokensRevocationListsNoStores`, `cases.TestStatusListsTheStoresWithoutAMajority`
