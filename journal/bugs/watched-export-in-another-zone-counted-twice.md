# A watched export in another time zone, or renumbered, counted twice

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Under an unchanged mapping with `receipt_scope: time`, a back office exported a day again in another zone, or with a prefix on its numbers. The day was exact with 147,000 cents for 73,500. An import refuses the same file.

**Cause.** The watcher searched for such copies only after an edit of the mapping.

**Fix.** The new receipts of each read go through the import's `findSimilar` and `findCoincidence`, as hashes, against the saved and pending ones. As between the files of one import, only copies of one lane count, and only with three distinct totals. The copies are not saved, and the days of both versions are gaps.

Applying the rule for edited mappings to each receipt was not chosen. With short numbers and few prices, single receipts match by chance, and each would drop a sale. For the same reason, equal totals within a minute count only in a read with 20 receipts of the lane.

**Cost.** A second fingerprint and lookup for each receipt. A repeat with fewer than three distinct totals in one read is still not recognized.

**Tests.** `watch.TestExportInAnotherZoneOrRenumberedSavesNoReceiptAgain`, `TestExportThatAZoneMovesPastMidnightFlagsBothDays`, `TestResemblanceOfFewReceiptsOrOfAnotherLaneIsNoRepeat`, and the step `export under other numbers` of the random histories.

**Seen on the way.** With the new steps, seed 99 of the fault histories (`-histories 150`) saves three receipts twice, on a day that other faults flag. A lane has its former name again one second after the renamed export, and that later file is read first. Three matches are then no majority of the period that both names cover, which the unchanged rule for renamed lanes requires.

**Superseded.** The import's rules dropped distinct sales here, and [a likelihood ratio](../decisions/odds-of-a-repeated-export.md) replaced them.
