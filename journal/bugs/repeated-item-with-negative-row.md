# A repeated item with its negative row added units

**Found by** an independent tester (a model).

**Symptom.** An overlap repeated an item and its untyped coupon. The verified day had 41 units for 40.

**Cause.** The check for repeats that sum to 0 added the magnitudes of item rows.

**Fix.** It also adds them with their signs, if they change the units.

**Tests.** `importer.TestRepeatedItemWithItsNegativeRowIsRejected`.
