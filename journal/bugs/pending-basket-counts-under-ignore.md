# A pending basket without a shopper counts under `ignore` (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** After `anonymous_baskets` changes to `ignore`, unreleased baskets with unreadable shopper ids still count as one shopper, so a cell can have one too few.
- **Cause.** `selectCounted` runs when the basket is added, not at the release.
- **Control.** The test passed once with this change: `ignore` from the start.
- **Test.** `gateway.TestPendingBasketWithAnUnreadableShopperIDDoesNotCountUnderIgnore`, expected to fail.
