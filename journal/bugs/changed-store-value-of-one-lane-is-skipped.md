# A lane whose store value changes between two journals is skipped without a flag

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A single store has daily journals with two lanes. Overnight, lane 2 starts to write an unlisted store value. Each later day is exact with 30,000 of 60,000 cents.

**Cause.** `receipt.NoteStoreValue` takes the value for another store's if an own record follows it and this store has had no record on its lane. It knows the lanes of one file only, and that file equals the journal of a chain whose lane numbers are unique.

**Open.** No fix was tried. Proposed: the watcher passes the lanes of its saved fingerprints to the reader, as this store's lanes. An unlisted value on such a lane then keeps the file unreadable until that lane has an own record. The cost would be a flag for a chain's file on a day when that lane of this store is idle.

**Test.** `watch.TestChangedStoreValueOfOneLaneInANewJournalIsNoticed` is marked.
