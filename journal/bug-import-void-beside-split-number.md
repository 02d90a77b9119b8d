# Import: a void is rejected beside an unrelated receipt 150/2

- **Found by** an independent tester (a model). The void of 150 was said to cancel it too.
- **Cause.** The times were not compared.
- **Fix.** They are, as at the gateway.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestVoidSparesASplitNumberOfAnotherTime.
