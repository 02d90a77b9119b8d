# Tokens for single stores, and tokens that expire

## Problem

A user evaluation found that a store manager could only be given her whole region, and that no token expired.

## Where the limit applies

| Option | Verdict |
|---|---|
| A set of visible stores inside the query engine | Not built. Sub-queries would need a new field, which a peer of the previous release would ignore. |
| `access.Scope` adds `filter.store`, as it already added `filter.region` | Chosen. Every route that reads sales passes `executeInScope`, and every other one asks `Scope.HasStoreID`. |

A token with only regions keeps `filter.region`, which the prepared sums of regions serve. One with both gets the list of all its stores.
That list depends on the revision, so a query during which it changes gets 503, where it would otherwise lack a store.

Three places assumed that a visible region has only visible stores:

- `/v1/catalog` and `/v1/stores` filtered stores by their region.
- The error for overlapping groups named the first common store of the selected regions. It now also passes `filter.store`. Reading every error text found this.
- A readable export would have called the token's other stores "excluded by another filter".

`TestNoRouteShowsAnotherStore` takes the routes from the server. One without examples there must answer 403.

## Older readers

Every release ignores unknown JSON fields, so it would read such a token as unlimited.

| Option | Verdict |
|---|---|
| Another digest for limited tokens | Old aggregators would not match it, but an old `cluster` command would sign the entry again without its limits. |
| Format 7 for every catalog | It changes the shared object, which every gateway then downloads, for chains that use nothing new. |
| Format 7 from the first use | Chosen. Commit c5e1586 reads no signed catalog at all, and `add-token` refuses beside it. |

## Cost

`go test ./internal/aggregator/access -bench AuthorizePage` times a page's three token checks and eight restricted queries at 2,400 stores.
On a shared machine they took 2.0 µs for the whole chain, 2.5 for a region, 2.4 for a store and 2.3 for both.
