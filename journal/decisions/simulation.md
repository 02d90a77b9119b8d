# Synthetic baskets and the oracle

**Problem.** Folding depends on how thinly shoppers spread over hours and categories, so a uniform generator would
make privacy and storage figures meaningless. The public sample has 307 categories and may not be copied; the chain has 500.

**Curve.** Thirteen points of the sample's rank curve, interpolated geometrically and stretched over 500 ranks. The
reference figures for sales in hourly cells with 10 shoppers are 84% at 16,700 baskets a day and 41% at 3,000 (83.8%,
38.2% and 10.0% at 1,000 after folding). The plain stretched curve was too generous, so I raised it to a power:

| Exponent | 16,700 | 3,000 | 1,000 |
|---|---|---|---|
| 1 | 85.5% | 45.9% | 14.2% |
| 0.95 | 84.6% | 43.5% | 11.9% |
| **0.9** | 83.9% | 41.1% | 9.8% |
| 0.85 | 83.5% | 39.8% | 8.5% |

One seed and one day each (`TestSmallCellSharesMatchReference`). The exponent is a calibration to those figures, so
agreement with them is not independent evidence for the generator. Basket size is the sample's fitted negative
binomial, with its two parameters solved from the mean and the first two probabilities. A basket takes 2.7 µs to generate.

**Keeping the oracle independent.** Two outcomes depend on the gateway's timing: a void cancels or refunds according to
whether its sale was released, and a return near the window's edge links or does not. Modelling either would copy the
gateway's logic into the oracle. The generator avoids both instead: a void travels with its sale, and no return comes
between 28 and 34 days. The cost is that the demo never sends a void after a release.

Exact totals per day cannot be required, since a few late uploads pool across days. The check requires exact totals
per store and no day above the oracle's.

**Checking privacy from outside.** A captured cell states its own shopper count, and the raw baskets give only an upper
bound, because an observer cannot tell which lines a folded cell took. So one test gives each of 37 shoppers a bit
field in the amount or the units. Every cell, and every difference between two versions, then decodes to its exact set of
shoppers. To see that the test can fail I ran it with `anonymous_baskets: distinct`: it reported a cell that held 16
shoppers and claimed 20.

**A wrong guess.** The test that kills an aggregator between apply and ack first looped until it had killed all three,
assuming that failover visits each. The gateway alternated between its two preferred replicas, and the test timed out. The proxy now
admits only the intended victim.
