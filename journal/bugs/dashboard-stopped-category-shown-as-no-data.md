# One incomplete store made a stopped category "No data"

**Found by** an independent tester (a model).

**Symptom.** A category sold nothing in a week in which one of six stores began recording. Its row, card and chart said *No data*, and its changes were blank, although the export proved a fall.

**Cause.** The reason for an absent figure was the worst reason of any store, and a row with such a reason showed no changes.

**Fix.** For products, a minority of incomplete stores gives *Folded or zero*, as the chart's points already did. Such a row keeps its changes. The readable export had the same mistake.

**Tests.** `analyst.TestDashboardWithUnevenStores/stopped_category`.
