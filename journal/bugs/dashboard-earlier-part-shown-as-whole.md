# The dashboard showed a part of an earlier day as its total

**Found by** an independent tester (a model).

**Symptom.** With a large store stopped at 17:00, *A week earlier* was 1,309,362.15 for a day of 1,548,832.27, with no heading or note. Today did the same for a healthy store.

**Cause.** The page detected a cut comparison by a difference on the current side. A store without a reserve or hourless sales has only its earlier side cut.

**Fix.** The coverage decides: a comparison is a part whenever the range has not ended, or a store is behind or withholding. A point of the chart is one while a store lacks it.

**Tests.** `analyst.TestDashboardWithUnevenStores/earlier_part`.
