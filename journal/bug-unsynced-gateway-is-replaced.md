# The replacement of a gateway that never synced made no gap

- **Found by** an independent tester (a model). The day of the replacement was exact with 124,772 of 546,396 cents.
- **Cause.** Only a central state tells a new disk that it has a predecessor, and a store's first recorded day counts as whole.
- **Fix.** `replace-gateway` marks such a store in the catalog, which both a copied bundle and an enrolment carry. A disk that adopts no state at its first claim then lists its first day.
- **Limit.** A disk that is replaced without the command, or beside aggregators of an earlier release, gets no mark. The command says so.
- **Cost.** Catalog format 5 for that chain and that store's gateway.
- **Test.** `cases.TestReplacementOfAGatewayThatNeverSyncedListsItsFirstDay`
