# A cut-off aggregator listed stores to a revoked token (partly open)

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** `GET /v1/stores` and a query with `allow_partial` got 200, without sales.
- **Cause.** Both relied on a read barrier, whose failure is no error for them.
- **Fix.** A node that has heard from no majority refuses every route to a named token. The output directory's token keeps the routes that show no sales.
- **Cost.** Such a node gives a named token no partial answer and no store health.
- **Test.** `cases.TestNodeThatMissedARevocationRefusesTheToken`, `cases.TestNodeThatMissedARevocationListsNoStoresInAPartialAnswer`; for the `shared` token, expected to fail, `cases.TestNodeThatMissedTheSharedTokensRevocationListsNoStores`
