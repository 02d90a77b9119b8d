# A series' total differed from the card without a reason

**Found by** an independent tester (a model).

**Symptom.** For one category, the card said 22,138.61 and the table by hour 19,458.02. The chart by day said that the rest had no hour.

**Cause.** A query by hour does not read the daily breakdowns, nor one by day the weekly ones. The table printed its own query's total.

**Fix.** Where they differ, the table has its sum, the rest and the card's total. The chart's note names its grain.

**Tests.** `analyst.TestDashboardWithUnevenStores/series_total`.
