# Import: a cancelled POSLog transaction rejects a later sale

- **Found by** an independent tester (a model). The till had reused its number. The cancellation also ended the gap of that sale's rejection.
- **Cause.** Copies were compared by id alone.
- **Fix.** A cancellation before a sale is neither its copy nor its correction.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestPOSLogCancellationLeavesItsNumberToALaterSale.
