# The feed gave an unavailable store no row for earlier days

**Found by** an independent tester (a model).

**Symptom.** While one store had no quorum, another imported a day before the chain's first. That day had one row, so `bool_and(is_complete)` was true although a query was partial.

**Cause.** Placeholder rows were added only after the consumer's last day, but the chain's first day can fall.

**Fix.** They are added before its first day too.

**Tests.** `changes.TestUnavailableStoreGetsRowsForDaysBeforeItsFirst`.
