# A total row's label was taken for an unlisted store

**Found by** an independent tester (a model). A regression of [the rule for unlisted store values](../decisions/unlisted-store-values.md), never released.

**Symptom.** A watched export ended with `All Locations,,,,,283.50,60,,`. Its day and the one before were flagged.

**Cause.** Each skipped row's store value had to be listed, even if the row was no record.

**Fix.** A row with neither a receipt number nor a time needs no listed value.

**Test.** `watch.TestTotalRowWithALabelInTheStoreColumnMakesNoGap`.
