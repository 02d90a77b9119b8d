# Cyclic receipt numbers were dropped as another time zone

**Found by** an independent tester (a model). A regression of [the search for repeated exports](watched-export-in-another-zone-counted-twice.md), never released.

**Symptom.** A journal's numbers cycled through 100. At 3 random orders a minute the watcher saved 701,100 of 717,250 cents, and at a steady rate 94,600 of 724,250. The day was flagged.

**Cause.** Three successive equal totals under any of 152 shifts were evidence, and each receipt with a number under that shift was then dropped.

**Fix.** [Only totals and seconds are evidence, by how unlikely they are](../decisions/odds-of-a-repeated-export.md), and each receipt without a match counts against it.

**Test.** `importer.TestDistinctSalesOfABusyStoreAreNoJournalCopies`, on seeded traffic.
