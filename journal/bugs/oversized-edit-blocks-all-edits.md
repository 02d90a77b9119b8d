# One oversized edit blocked every later edit

- **Found by** an independent tester (a model).
- **Symptom.** An `apply` took the catalog to 1,063,645 list entries. Every later edit and revocation then failed with "no quorum without []", also after a restart.
- **Cause.** The command and the nodes checked the size of the update, not of its result. The nodes voted for a value that none could save, and a chosen value cannot be withdrawn.
- **Fix.** `Snapshot.CheckSize` runs before a proposal, a vote on an edit, and an adoption.
- **Later.** [Room is reserved](catalog-size-blocks-revocation.md) for revocations.
- **Test.** `register.TestCatalogThatCannotBeSavedGetsNoVote`, `operator.TestOversizedCatalogIsNotProposed`
