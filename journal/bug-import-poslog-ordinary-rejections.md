# Import: ordinary POSLog transactions are rejected

- **Found by** an independent tester (a model). `ExchangeTransaction` was unknown, and a `Voided` original conflicted beside its linked post-void.
- **Cause.** The type was not listed, and `Voided` always meant unfinished.
- **Fix.** The type is read, and a `Voided` transaction to which a void of its file links is recorded and voided.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestPOSLogExchangeTransactionIsRead, TestPOSLogVoidedOriginalBesideItsPostVoid.
