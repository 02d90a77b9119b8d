# After a loss, the import's advice made gaps of right days

**Found by** an earlier tester (a model), and again by an independent one.

**Symptom.** The report suggested `--totals` without files. The new gateway lacked the earlier days' transactions, so they differed.

**Cause.** The advice named neither the files nor the days.

**Fix.** It says to repeat this import, with the reports of the listed days.

**Tests.** `e2e.TestImportedDayIsExactOnlyWithItsTotals`.
