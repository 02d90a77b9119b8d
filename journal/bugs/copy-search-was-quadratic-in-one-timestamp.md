# The search for repeated exports was quadratic in the receipts of one time

**Found by** an independent tester (a model). A regression of [the odds of a repeated export](../decisions/odds-of-a-repeated-export.md), never released.

**Symptom.** Two exports of 8,000 receipts in all, with one time for the whole day, took 2,028 MiB instead of 57.

**Cause.** Each receipt had its own copy of each candidate. The watcher also collected the receipts of a number in all lanes before it removed duplicates.

**Fix.** A candidate is a shared bucket of one time and lane, searched by totals. Duplicates are removed on insertion.

**Test.** `importer.TestJournalCopySearchAllocatesLinearlyInTheReceiptsOfOneTime`.
