# Returns that were not compared had a change of zero

**Found by** an independent tester (a model).

**Symptom.** Today's returns by return date had a change of `≈ 0`, and `0.00` in the export. The cards said *Unknown or zero* and *Folded or zero* under real returns.

**Cause.** The refunds paid on an open day are on neither side of a comparison, so both sides are 0, without bounds.

**Fix.** The page and the readable export treat a comparison of returns with no amount and no bounds as not compared. The API still gives 0 with null bounds.

**Tests.** `analyst.TestDashboardWithUnevenStores/uncompared_returns`.
