# Bounds of old days were wrong unless the operator set `bounds_from`

**Found by** the developers (models), who documented it as a limit. An independent reviewer (a model) showed that the default could be inverted.

**Symptom.** A cell that 0.3.0 folded from 300 cents of eggs and a coupon of 101 gave eggs an upper bound of 298, at a store whose gateway could not mark that day.

**Cause.** No stored data says which release folded a day. Only `bounds_from` did, and it was unset by default.

**Fix.** A chain that is older than 0.5.0 has revisions before its first signed header. If it has no `bounds_from`, `cluster apply`, which the upgrade requires, sets the first date that has begun nowhere, and says so. A file without the key keeps the value. An explicit date replaces it, and brings the later bounds back.

**Cost.** A chain that began with 0.4.0 loses its earlier bounds until it sets its first day.

**Rejected: let the aggregators withdraw them.** A header has no time, so they would have to withdraw the bounds of every day, today's included, from the first restart on. A peer of 0.5.0 would also prune rows by bounds that its coordinator has withdrawn.
So between the upgrade of the aggregators and that command, those bounds are what they were under the earlier release.

**Tests.** `cases.TestApplyWithdrawsTheBoundsOfAnOlderChainUntilBoundsFromIsSet`, `cases.TestApplyKeepsTheBoundsOfAChainThatBeganSigned`.
