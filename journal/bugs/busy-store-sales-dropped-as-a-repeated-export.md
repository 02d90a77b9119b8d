# Distinct sales of a busy store were dropped as a repeated export

**Found by** an independent tester (a model). A regression of [the search for repeated exports](watched-export-in-another-zone-counted-twice.md), never released.

**Symptom.** Two terminals without lanes or seconds sold 12 orders a minute at six prices, each into its own file. The watcher saved 950,600 of 1,279,600 cents, and flagged the day.

**Cause.** The import's rule for equal totals within a minute has no estimate of chance, and half of those orders had such a match. An import can be repeated with `--no-id-check`, but a watcher's rejection is permanent.

**Fix.** [Each match counts by how unlikely it is](../decisions/odds-of-a-repeated-export.md).

**Test.** `importer.TestDistinctSalesOfABusyStoreAreNoJournalCopies`, on seeded traffic.
