# A renumbered export of short lanes without seconds counted twice

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Six lanes of 19 receipts were exported again under other numbers. The day was exact with 287,964 cents for 143,982.

**Cause.** Equal totals within a minute counted only from 20 receipts of a lane.

**Fix.** [The odds of the matches](../decisions/odds-of-a-repeated-export.md) replace that constant, over each lane and over the whole read.

**Open.** A repeat that changes both the zone and the numbers still counts twice, and so does one of too few receipts. No fix was tried for the first: it needs the saved receipts of 152 shifts for each read.

**Tests.** `watch.TestRenumberedExportOfShortLanesWithoutSecondsIsAGap`. `TestExportWithAnotherZoneAndOtherNumbersIsAGap` and `TestShortRepeatedExportWithoutSecondsIsAGap` are marked.
