# A coarse clock with nonzero seconds dropped distinct sales

**Found by** an independent tester (a model). A regression that [the odds of a repeated export](../decisions/odds-of-a-repeated-export.md) did not end, never released.

**Symptom.** Two terminals wrote times that were multiples of 30 s. The watcher saved 4,370,000 of 6,386,400 cents, and flagged the day.

**Cause.** The chance of an equal time assumed that each second was possible, so the fewer distinct times, the stronger each match.

**Fix.** It counts the clock's ticks: the greatest divisor of the intervals among 65 receipts, and from a minute on also of a day. It is also at least the share of nearby receipts of the read that repeat a time.

**Failed attempts.** A divisor of the intervals alone took five receipts 61 s apart for a coarse clock. Requiring each tick to divide a day dropped sales at 13 s. Counting repeated times among saved receipts too missed repeats in five random histories, probably because rejected copies have fingerprints.

**Cost.** A repeat under a coarse clock needs as many receipts as one without seconds.

**Test.** `importer.TestDistinctSalesOfABusyStoreAreNoJournalCopies`, now with ticks from 1 s to an hour, and an offset.
