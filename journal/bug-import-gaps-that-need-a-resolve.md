# Two false gaps of imports end only with a resolve (fixed later)

- **Found by** an independent tester (a model) of two fixes. Both stay, since each ended a wrong exact answer. No further fix was tried.
- A POSLog control transaction that voids a suspended one is sent as the void of an unknown id. `importer.TestPOSLogControlVoidOfASuspendedSaleIsNoGap`, expected to fail
- The gap of a row without a number names its neighbours' lanes, which their ids lack after a change of `receipt_scope`. `importer.TestCorrectionEndsAGapAfterAChangeOfReceiptScope`, expected to fail
- **Later.** The marked tests pass with control totals, which now [end both gaps](import-gaps-end-on-evidence.md).
