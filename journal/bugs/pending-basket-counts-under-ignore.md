# A pending basket with an unreadable shopper id counted under `ignore`

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** After `anonymous_baskets` changed to `ignore`, unreleased baskets with unreadable shopper ids still counted as one shopper, so a cell could have one too few.
  After the opposite change, each of them counted, although all such baskets count as one under `distinct`.
- **Cause.** The setting was applied when the basket was added, and not at its release.
- **Fix.** The fold keeps such a basket under `privacy.UnknownShopper`, and resolves that at each run, as it does an anonymous one. The count of late buyers uses the same function.
- **What remains.** A basket that 0.5.0 added keeps the identity that it got then, until it is released.
- **Tests.** `gateway.TestPendingBasketWithAnUnreadableShopperIDDoesNotCountUnderIgnore`, `gateway.TestPendingBasketsWithUnreadableShopperIDsCountOnceUnderDistinct`.
