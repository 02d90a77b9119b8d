# A category that was added during an outage was exact without the offline store

An independent tester (a model) found it. That store booked the sales as `unknown`, and the answer had tight bounds around half the truth.

- **Cause:** Nothing said which days a store had recorded under an outdated catalog.
- **Fix:** When its catalog gains a category, the gateway looks for `unknown` lines since an aggregator last confirmed the catalog, and reports a caveat for those days. The time precedes a newer catalog in the protocol, so only a connection's next welcome confirms. Widening every new category's bounds by `unknown` was rejected, since it would never end; a gap was too, since the totals are right.
- **Later:** Another tester found that a category which was added and deleted again within the outage got no caveat. Any code that is new to the gateway now does.
- **Listed again:** A deleted category that was listed and deleted again within one outage left both catalogs equal. The compiler now appends an unused folded product for each such listing, which every release can read. Rejected: with a revision in each product, every deletion would cut off the gateways of earlier releases; a caveat for each deleted category after any two missed revisions would remove bounds on ordinary days.
- **Cost:** The sales stay under `unknown`; the category has null bounds and is not exact on those days. Three checkpoint fields, and one product code each time that a category is listed again.
- **Test:** `TestCategoryAddedDuringAnOutageIsNotExact`, `TestConfirmedCatalogLeavesNoCaveat`, `TestCategoryAddedAndDeletedDuringAnOutageIsNotExact`; `TestCategoryListedAgainAndDeletedDuringAnOutageIsNotExact`
