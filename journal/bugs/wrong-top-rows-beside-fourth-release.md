# Top rows by a bound are wrong beside aggregators of 0.4.0

**Found by** an independent tester (a model).

**Symptom.** During an upgrade from 0.4.0, `order_by: -sales_cents_low` with `limit: 3` gave other rows than the first three of the unlimited answer, and was `complete`.

**Cause.** A peer prunes its rows before it sends them, and 0.4.0 ranks by narrower bounds. The sub-query's version did not change with the bounds.

**Fix.** None yet. No code is added for releases before 0.5.0; refusing such peers as a whole will end it. A change of a column's values needs a new sub-query version for the same reason.

**Tests.** `upgrade.TestTopRowsByABoundAreRightBesideTheFourthRelease`, marked as expected to fail.
