# Import: receipt number with slash

- **Found by** an independent tester (a model). The void of receipt 105 also cancelled receipt 105/2.
- **Cause.** That number is the id of an exchange's second part.
- **Fix.** On a collision it gets a trailing `~`. If it is already recorded, the void is rejected. Escaping every slash
  was dropped, since it changes the ids of ordinary invoice numbers.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestNumberWithASlashIsNoPartOfAnotherReceipt.
