# A recovery keeps the booking of prompt voids

A void that is dated before its sale's hour closes cancels the sale, unless a release came between their arrivals. It is then a refund. A replay has other arrivals, so it changed the gross sales, refunds and footfall of exact days, in either direction.

| Option | Result |
|---|---|
| Decide by dates alone. | A released sale cannot leave its cell: the difference would be one basket. |
| Decide by the outbox's confirmation time. | It misses a void that was confirmed in time and delivered after the release, and every store without lanes. |
| Publish the booking of each void. | That describes single baskets. |
| Drop any correction whose net is zero. | A lost sale and a lost return of equal amounts would never count. |
| Find the voids whose other booking makes the log equal the cells. | Chosen. Any subset of prompt voids as refunds is a right answer, so a false match cannot make a wrong one. |

The search compares cents, units and footfall with the adopted sales and, once the day is proven, with the adopted refunds paid. It stops after 100,000 steps.
The first version also ran on a partial replay, where a cancelled sale stood for an equal missing one and released a refund of 100 cents too many. Without evidence or a clearing, both sums must now match.

The checkpoint keeps one amount for each such void in the balance, until its raw data is deleted.

A day that gains both sales and refunds in the recovery has no equal sum. The search then also tries each refund of the log as a new one (`gateway.TestTakeoverKeepsARefundedVoidBesideNewSalesAndRefunds`).
Among many terms some subset matches by chance, and would rebook voids in ordinary takeovers. So with over 14 terms it runs only if the day's sales or refunds would otherwise fall.

Not solved: such a larger day whose late sales and late refunds both exceed its refunded voids, and one with more rebooked voids than the search reaches. Those get the booking of the replay, which is a right answer too.

A [later search](../bugs/many-new-refunds-hide-a-refunded-void.md) replaced the limit of 14 terms. The search is now only for voids whose booking [no outbox has saved](outboxes-keep-verdicts.md).
