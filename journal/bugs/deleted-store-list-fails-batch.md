# One deleted store list failed a whole batch

**Found by** an independent tester (a model).

**Symptom.** A batch got 400 because one of its queries named a deleted list. An unknown store fails only its own query.

**Cause.** Lists are resolved before the engine runs, and the first error was returned.

**Fix.** The engine takes each such refusal as that query's error, and never reads the query. Passing on the unresolved filter instead would have skipped the token's scope for it.

**Tests.** `analyst.TestDeletedStoreListFailsOnlyItsQuery`.
