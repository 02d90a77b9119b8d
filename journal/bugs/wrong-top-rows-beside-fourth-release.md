# Top rows by a bound are wrong beside aggregators of 0.4.0

**Found by** an independent tester (a model).

**Symptom.** During an upgrade from 0.4.0, `order_by: -sales_cents_low` with `limit: 3` gave other rows than the first three of the unlimited answer, and was `complete`.

**Cause.** A peer prunes its rows before it sends them, and 0.4.0 ranks by narrower bounds. The sub-query's version did not change with the bounds.

**Fix.** Aggregators of 0.4.0 are [refused](../decisions/refused-fourth-release.md), in both directions. The upgrade goes through 0.5.0, or stops all aggregators.

**What would not have worked.** Refusing only the peer stream leaves the bug wherever each release has a whole replica set, since a sub-query is a separate call. A new `pairing_version` would also refuse 0.5.0, which sends and requires the same value as 0.4.0.

**Tests.** `upgrade.TestTopRowsByABoundAreRightBesideTheFourthRelease` has one replica for each shard, requires 503 from the nodes of both releases, and then the right rows after the upgrade.
