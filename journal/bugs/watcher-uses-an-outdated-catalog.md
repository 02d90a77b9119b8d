# A watcher without a gateway booked a new category as unknown

- **Found by** an independent tester (a model). Release 0.5.0 has it.
- **Symptom.** The chain gained a category while the gateway was stopped, and the till wrote it by its name. The category was an exact 0 instead of 30,000 cents.
- **Cause.** The watcher looked the name up in its last catalog. The gateway had the new one before the lines arrived, so it saw no reason for a caveat.
- **Fix.** [A watched line names the categories with which it was read](../decisions/category-hash-of-watched-lines.md).
- **Tests.** `watch.TestLineNamesTheCategoriesWithWhichItWasRead`, `gateway.TestReplayUnderOtherCategoriesGivesOnlyUnreleasedDaysACaveat`, `gateway.TestUnknownLineOfAnotherCatalogGivesItsDayACaveat`.
