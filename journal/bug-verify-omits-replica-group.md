# `verify` ignored the stores of omitted aggregators

- **Found by** an independent tester (a model).
- **Symptom.** It passed although a whole replica group had lost its data.
- **Cause.** It checked only the stores that the given nodes hold.
- **Fix.** It takes the list of stores from a query.
- **Cost.** One query in each round.
- **Test.** `cases.TestVerifyNamesTheStoresOfAnOmittedReplicaGroup`
