# Import: counts voided copy

- **Found by** an independent tester (a model). An order counted although a later export of the same import had voided
  it in full, in CSV and in POSLog.
- **Cause.** Copies with no item, and skipped transactions, were not compared.
- **Fix.** They are compared. A suspended POSLog transaction is not, since it can be finished under its number.
- **Cost.** None.
- **Test.** `internal/importer`: TestCopyThatIsVoidedInFullIsCompared, TestPOSLogVoidedCopyIsCompared.
