# Which cells exist can narrow a lone basket (a limit)

The [review of the folding rules](../decisions/folding-review.md), by a model, found that an observer who knows all other baskets can narrow a lone one to 16 of 511, and did not trace it.

## Trace

One shopper buys each of the 511 baskets of 9 categories, alone in an hour. There are 18 random backgrounds of 4 days and 3 hours, with 14, 24 or 40 baskets an hour. An outcome is the keys and marks of every release. `k` is 10.

| Baskets an hour | Outcomes | Smallest | Group with exactly 9 other shoppers that day | Categories that change the outcome |
|---|---|---|---|---|
| 14 | 3 | 12 | Department d2 | d2's, and five others |
| 14 | 2 | 63 | Department d2 | d2's |
| 14 | 3 | 63 | Department d1 | d1's |
| 24 | 2 | 128 | Categories d1c1 and d1c2 | Those two |
| 40 | 2 | 255 | Category d2c0 | That one |
| The other 13 | 1 | 511 | Not recorded | None |

So each difference has a group at `k - 1`, which the lone shopper completes. The worst case, 12, is narrower than the review's 16.
Its five other categories probably act through the choice of the smallest column, which a rest of store under `k` takes in; that step was not isolated.

## Why it stays

- The observer must know that the group has exactly `k - 1` other shoppers. One who knows the other baskets needs no keys: he subtracts them from the sums, and gets the amounts too. No rule with exact totals prevents that.
- A random threshold from `k` to `2k` would blur the keys, at the cost of folding much more, and leave the subtraction. It was not built.

A second developer (a model) tried to refute this, by analysis only. It considered an observer who knows the other shoppers' categories and not their amounts, and so cannot subtract cents.
That observer still subtracts the cells' counts of baskets and shoppers, which name the lone basket's categories wherever they have a cell. Keys that ignore the data would need cells under `k`, or none finer than the store.
With any threshold, fixed or random, some one shopper completes a group. The argument stands.

## The cases that the review left out

These were read, and not measured.

| Case | Result |
|---|---|
| Differences of `shoppers` | Two columns of 10 under a row of 19 show that one unnamed shopper bought both, and no amount. `baskets` and `footfall`, which analysts need, give the same. |
| Two live gateways | With lanes, the superseded one must first have an announcement saved, which is refused, so it sends no cell. Without lanes they share transactions only through a replay, which leaves as day totals: [the lost version's case](copy-folds-sent-hours-again.md#what-remains). |
| Replayed returns | They enter the balance, and leave as one correction for each day, with no hour or category. A day's only refund is readable anyway. |

**Test.** `privacy.TestReleasedKeysDoNotIdentifyALoneBasket` requires one outcome where no group is at `k - 1`.
