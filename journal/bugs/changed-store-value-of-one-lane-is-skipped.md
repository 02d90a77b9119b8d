# A lane whose store value changes between two journals is skipped without a flag

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A single store has daily journals with two lanes. Overnight, lane 2 starts to write an unlisted store value. Each later day is exact with 30,000 of 60,000 cents.

**Cause.** The reader took the value for another store's if an own record followed it and this store had had no record on its lane. It knew the lanes of one file only, and that file equals the journal of a chain whose lane numbers are unique.

**Fix.** The reader no longer guesses: [the mapping must list each skipped value](../decisions/unlisted-store-values.md).

**Not built.** Passing the lanes of the saved fingerprints to the reader. That would miss a new lane, and a value that changes back.

**Test.** `watch.TestChangedStoreValueOfOneLaneInANewJournalIsNoticed`.
