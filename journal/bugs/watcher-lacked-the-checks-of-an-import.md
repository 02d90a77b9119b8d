# A watcher lacked four checks of an import

**Found by** an independent tester (a model). Release 0.5.0 has all four.

| Input | Symptom, on an exact day | Fix |
|---|---|---|
| Receipts `105` and `105/2` have one time, and `105` is voided | The void cancelled both: 30,000 cents for 32,500 | The gateway saves the second as `105/2~`, as an import does. If it arrived first, the void is a conflict. |
| A receipt's rows cross midnight, and one row voids it | One half stayed: 62,500 for 60,000 | The days of both halves are gaps. |
| A spreadsheet saves a copy with its 16-digit numbers rounded | Each receipt counted twice | A receipt with the lane, time and totals of a saved one is a gap if just one of the two may be rounded. |
| A POSLog sale is written again as `Voided`, with a later time, in another file | The sale stayed | Its day is a gap, whichever file is read first. |

**Cause.** An import makes these checks against the gateway's list of receipts. A watcher has no such list, and compared only equal numbers at equal times with its fingerprints.

**Not chosen.** Running the import's plan in the watcher: it needs plain ids and amounts, and fingerprints are keyed hashes. Letting the watcher add the `~`: its choice would depend on where a read ends and on fingerprints that can be lost, so one check could count under both ids.

**Also.** A `Voided` transaction whose linking void came in a later read was never saved, so its void waited. Net sales were right. The read of the void now returns it again.

**Tests.** `importer.TestWatchedVoidSparesASplitCheck`, `watch.TestVoidOfOneHalfOfAReceiptAcrossMidnightIsAGap`, `watch.TestCopyWithRoundedNumbersIsAGap`, `watch.TestVoidedCopyInAnotherFileIsAGapUnlessItPrecedesTheSale`, `watch.TestVoidedTransactionIsSavedWithItsVoidFromALaterRead`.
